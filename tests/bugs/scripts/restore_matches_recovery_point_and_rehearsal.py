"""The last two rows of the table of losses in docs/restore.md, each after the loss of every disk.

With only the archive, no payment is lost that
the recovery point has covered. With a damaged archive, the restore ends where the rehearsal has said.
"""

import json
import os
import re

from support.host_network import HttpClient, Network, describe_command, settle_transfers
from support.losses import IDLE_LOSS_OPTIONS, parse_report
from support.script import print_step, require, run_script, wait_or_raise

METRICS_PORT = 25000


def read_archiver_metric(name: str) -> float:
    text = HttpClient(METRICS_PORT, 6).call_raw("/metrics")[1].decode()
    match = re.search(rf"^mojave_archiver_{name}{{.*}} (\S+)", text, re.M)
    return float(match[1]) if match else -1


def main() -> tuple[bool, str]:
    with Network() as network:

        def start_network() -> HttpClient:
            network.start_archiver("--metrics-listen", f"127.0.0.1:{METRICS_PORT}")
            require(network.start_hosts(), "the validators did not become ready")
            return network.start_server().client

        def pay_recipient() -> int:
            """Returns a height that includes the payment."""
            settle_transfers(client, sender, recipient, 1, 1)
            return max(network.read_metric(host, "mojave_certified_height") for host in range(4))

        def wait_for_recovery_point(height: int) -> None:
            wait_or_raise(lambda: read_archiver_metric("recovery_height") >= height, "the recovery point")

        def restore_without_disks() -> int:
            for host in range(4):
                network.delete_data(host)
            result = network.run_restore(*IDLE_LOSS_OPTIONS)
            require(result.returncode == 0, describe_command(result))
            return parse_report(result.stdout)["shards"][0]["height"]

        client = start_network()
        sender, recipient = network.open_accounts(client, [0, 1], 1000)
        wait_for_recovery_point(pay_recipient())
        network.kill_process(network.archiver)
        network.kill_hosts()
        restore_without_disks()
        client = start_network()
        balances = [client.get_balance(recipient)]
        print_step("only the archive:", balances[-1])

        wait_for_recovery_point(pay_recipient())
        commit_paths = set(network.list_objects("inputs/0/commits/*/*/*"))
        wait_for_recovery_point(pay_recipient())
        network.kill_process(network.archiver)
        network.kill_hosts()
        for path in set(network.list_objects("inputs/0/commits/*/*/*")) - commit_paths:
            os.truncate(path, 10)
        for path in network.list_objects("inputs/0/checkpoints/000001/*/*"):
            os.remove(path)
        rehearsal = network.rehearse_restore("--json")
        rehearsed_height, height = json.loads(rehearsal.stdout)["shards"][0]["height"], restore_without_disks()
        balances.append(start_network().get_balance(recipient))
        print_step("a damaged archive:", balances[-1])
        return balances == [1001, 1002] and rehearsal.returncode != 0 and rehearsed_height == height, (
            f"expected the balances [1001, 1002], got {balances}; the rehearsal exits with {rehearsal.returncode} "
            f"at block {rehearsed_height}, and the restore ends at {height}"
        )


run_script(main)
