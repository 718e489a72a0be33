"""The operator key is replaced while shard 1 has no quorum, and the services get credentials of the new key.
The archiver and the indexer must keep serving shard 0.

Control: shard 1 stops only after it has applied the proposal.
"""

import os
import time

from support.real_network import Network
from support.script import IS_CONTROL, print_step, run_script, wait_until

EXPECTED_FAILURE = r"the archiver and the indexer are \[1, 1\]"


def main() -> tuple[bool, str]:
    with Network(shard_count=2, host_count=8) as network:
        network.start_hosts()

        def stop_shard() -> None:
            for host in network.list_hosts(1)[:2]:
                network.kill_process(host)

        if not IS_CONTROL:
            stop_shard()
        network.run_setup("keygen", "role", "operator/keys/new.key")
        network.apply_proposal(
            "--operator-keys=new", extra_keys=["new"], options=["--credential", "services/credential.key"]
        )
        time.sleep(3)
        if IS_CONTROL:
            stop_shard()
        network.distribute_genesis(["services", *network.list_hosts()])
        for name, options in (("credential", []), ("archiver", ["--archiver"])):
            os.remove(f"{network.root}/services/{name}.key")
            network.run_checked(
                "credential", "issue", name, "--from", "new", *options, "--output", f"services/{name}.key"
            )
        network.start_archiver()
        network.start_server("indexer", 8641, "--database", "index.sqlite")
        wait_until(lambda: all(network.processes[name].poll() is not None for name in ("archiver", "indexer8641")), 120)
        exit_codes = [network.processes[name].poll() for name in ("archiver", "indexer8641")]
        print_step([network.read_log(name).splitlines()[-1:] for name in ("archiver", "indexer8641")])
        return exit_codes == [None, None], f"the exit codes of the archiver and the indexer are {exit_codes}"


run_script(main)
