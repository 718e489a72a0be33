"""`proposal show` must not call a shard `retired`, after which the manual stops it, while only its validators have its
last blocks.
"""

import os
import signal
from pathlib import Path

from support.host_network import Network
from support.script import report_result, wait_or_raise, wait_until


def read_command_line(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except OSError:
        return b""


with Network(2, "[parameters]\nmax_concurrent_moves=4096\n") as network:

    def read_state() -> str:
        lines = network.require_client_command("proposal", "show").splitlines()
        return next(line.split()[0] for line in lines if line.endswith("shard 1"))

    network.start_archiver()
    assert network.start_hosts()
    network.stop_process(network.archiver)
    network.apply_proposal("--retire-shard", 1)
    network.require_client_command("plan", "submit", *range(1, 4096, 2), "--to", 0, "--no-wait")
    wait_or_raise(lambda: read_state() != "draining", "the end of the drain")
    if not wait_until(lambda: read_state() == "archiving", 60):
        report_result(False, f"without an archiver, expected the state archiving, got {read_state()}")
    paths = [path for path in Path("/proc").glob("[0-9]*/cmdline") if b"/validators/1-" in read_command_line(path)]
    process_ids = [int(path.parent.name) for path in paths]
    assert len(process_ids) == 4
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    if (state := read_state()) != "silent":
        report_result(False, f"with paused validators, expected the state silent, got {state}")
    for process_id in process_ids:
        os.kill(process_id, signal.SIGCONT)
    network.start_archiver()
    is_retired = wait_until(lambda: read_state() == "retired")
    report_result(is_retired, f"with an archiver, expected the state retired, got {read_state()}")
