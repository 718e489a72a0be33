"""`proposal show` must not call a shard `retired`, after which the manual stops it, while only its validators have its
last blocks.
"""

from support.host_network import Network
from support.script import report_result, wait_or_raise, wait_until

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
    network.start_archiver()
    is_retired = wait_until(lambda: read_state() == "retired")
    report_result(is_retired, f"with an archiver, expected the state retired, got {read_state()}")
