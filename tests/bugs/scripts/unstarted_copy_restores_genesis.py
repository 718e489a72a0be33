"""A rehearsal of a drill's copy that has not started must say so, and not offer the state of genesis.

Once it has started, its archiver must not report the blocks of its source as lost. The control skips the rehearsal.
"""

import re

from support.host_network import HttpClient, Network, describe_command, settle_transfers
from support.script import IS_CONTROL, print_step, require, run_script, wait_or_raise

METRICS_PORT = 25000


def read_archiver_metric(name: str) -> float | None:
    text = HttpClient(METRICS_PORT, 6).call_raw("/metrics")[1].decode()
    match = re.search(rf"^mojave_archiver_{name}{{.*}} (\S+)", text, re.M)
    return match and float(match[1])


def main() -> tuple[bool, str]:
    with Network() as production, Network(first_port=28000, name="drill") as drill:
        production.start_archiver()
        require(production.start_hosts(), "the validators did not become ready")
        client = production.start_server().client
        sender, recipient = production.open_accounts(client, [0, 1], 1000)
        settle_transfers(client, sender, recipient, 1, 50)
        production.wait_for_archive()
        production.stop_hosts()
        production.stop_process(production.archiver)
        source = ("--as-new-network", f"{production.directory}/genesis.json", "--source-archive", production.archive)
        result = drill.run_restore(*source, "--max-discarded-blocks", 1000)
        require(result.returncode == 0, describe_command(result))
        is_refused = True
        if not IS_CONTROL:
            result = drill.rehearse_restore("--max-discarded-blocks", 1000)
            print_step("rehearsal:", describe_command(result))
            is_refused = result.returncode != 0 and "is a copy that has no block of its own" in result.stderr

        require(drill.start_hosts(), "the copy's validators did not become ready")
        drill.start_archiver("--metrics-listen", f"127.0.0.1:{METRICS_PORT}")
        wait_or_raise(lambda: read_archiver_metric("missing_height") is not None, "the first round of the scrubber")
        height = read_archiver_metric("missing_height")
        return is_refused and height == 0, (
            f"the rehearsal {'names' if is_refused else 'does not name'} the cause, and the missing height is {height}"
        )


run_script(main)
