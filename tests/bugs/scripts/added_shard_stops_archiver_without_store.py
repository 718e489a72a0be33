"""An archiver whose store is unusable when a shard is added must keep running, and archive that shard afterwards.

The control adds the shard while the store works.
"""

import signal
from pathlib import Path

from support.real_network import Network, fetch_json
from support.script import IS_CONTROL, SETUP_TIMEOUT_S, run_script, wait_or_raise


def main() -> tuple[bool, str]:
    with Network(shard_count=1) as network:
        network.start_hosts()
        network.start_archiver()
        wait_or_raise(lambda: fetch_json(8700, "/ready")[0] == 200, "the archiver")
        archiver, store = network.processes["archiver"], Path(network.root, "archive")
        if not IS_CONTROL:
            moved_store = store.rename(store.with_name("moved"))
            store.touch()
        network.add_shard()
        if not IS_CONTROL:
            wait_or_raise(
                lambda: archiver.poll() is not None or network.read_log("archiver").count("starting again") >= 2,
                "a failed start",
            )
            if archiver.poll() is not None:
                return False, f"the archiver has exited: {network.read_log('archiver')[-300:]}"
            # The archiver must not create a new store between the two steps.
            network.send_signal("archiver", signal.SIGSTOP)
            store.unlink()
            moved_store.rename(store)
            network.send_signal("archiver", signal.SIGCONT)
        result = network.run_command("archive", "verify", "--archive", store, "--wait", SETUP_TIMEOUT_S // 2)
        return result.returncode == 0 and archiver.poll() is None, f"exit code {archiver.poll()}; {result.stdout}"


run_script(main)
