"""A restore must not keep a credit whose debit is on a discarded chain, even if the kept chain pays an equal amount.

While the archiver is down, shard 1 pays 900 to one account of shard 0, which takes a checkpoint and prunes its log.
Shard 1 runs from old disks, and pays 900 to another account. All counters and totals of the two shards agree. --control
makes the second payment to the first account, with the same request.
"""

import glob
import re

from support.host_network import (
    Network,
    copy_data_directories,
    describe_command,
    encode_transfer,
    put_back_data_directories,
    settle_transfers,
)
from support.script import IS_CONTROL, PROTOCOL_VERSION, SETUP_TIMEOUT_S, print_step, report_result, require

PROTOCOL_5_FAILURE = r"got \[100, 1900, 1000\]; is_detected is False"
# Without load reports, each payment is the only segment of its chain.
SETTINGS = "protocol_version=5\n[parameters]\nsnapshot_interval_ms=300\nload_report_interval_ms=86400000\n"

with Network(2, SETTINGS) as network:
    network.start_archiver()
    assert network.start_hosts()
    gateway = network.start_server()
    sender, first, second, local = network.open_accounts(gateway.client, [1, 2, 4, 6], 1000)
    # The recipients then begin to hash in the middle of their chains.
    settle_transfers(gateway.client, sender, local, 0, 1)
    if PROTOCOL_VERSION is None:
        network.require_client_command("protocol", "activate", 6, "--timeout", SETUP_TIMEOUT_S)
    settle_transfers(gateway.client, sender, local, 0, 1)
    network.wait_for_archive()
    network.stop_hosts()
    network.stop_process(network.archiver)
    copy_data_directories(network, [1])
    assert network.start_hosts()
    payment = sender.sign_request(encode_transfer(first, 900))
    gateway.client.settle_requests([payment])

    def list_checkpoints() -> set[str]:
        return {
            path
            for host in range(4)
            for path in glob.glob(f"{network.get_data_directory(host, 0)}/state/checkpoints/*")
        }

    # After the first round, each host has a checkpoint from after the payment. After the last, it has no earlier one.
    for _ in range(3):
        old_checkpoints = list_checkpoints()
        while not (checkpoints := list_checkpoints()) or checkpoints & old_checkpoints:
            settle_transfers(gateway.client, local, local, 0, 20)
    network.stop_hosts()
    put_back_data_directories(network, [1])
    assert network.start_hosts()
    if not IS_CONTROL:
        payment = sender.sign_request(encode_transfer(second, 900))
    gateway.client.submit_batch([payment], wait_for="saved")
    require(gateway.client.get_balance(sender) == 100, "the second payment has no debit")
    network.stop_hosts()
    network.kill_process(gateway)

    result = network.run_restore()
    print_step("plan:", describe_command(result))
    is_detected = "shard 0 has received from a second chain of shard 1" in result.stdout
    if option := re.search(r"(--max-discarded-blocks) (\d+)", result.stderr):
        result = network.run_restore(*option.groups(), host_options=option.groups())
        print_step("plan with consent:", describe_command(result))
    require(result.returncode == 0, "the restore has failed")
    network.start_archiver()
    assert network.start_hosts()
    client = network.start_server().client
    status = client.submit_batch([payment])[0].get("outcome", {}).get("status")
    balances = [client.get_balance(account) for account in (sender, first, second)]
    expected = [100, 1900, 1000] if IS_CONTROL else [100, 1000, 1900]
    report_result(
        balances == expected and is_detected != IS_CONTROL,
        f"the payment is {status}; expected the balances {expected}, got {balances}; is_detected is {is_detected}",
    )
