"""All machines are lost after a handover and an announcement, and every validator gets another address.

A search and replace in genesis.json must work, and the restored file must keep those addresses.
"""

import json

from support.host_network import Network, describe_command, settle_transfers
from support.losses import IDLE_LOSS_OPTIONS, list_losses
from support.script import print_step, report_result

OLD_ADDRESS, NEW_ADDRESS = "127.0.0.1:", "127.0.0.3:"

with Network(1) as network:
    network.start_archiver()
    assert network.start_hosts()
    (account,) = network.open_accounts(network.start_server().client, [5], 1000)
    network.replace_host(3, "new", range(3), 27000)
    network.stop_hosts([3, 2])
    hosts = [0, 1, 2, "new"]
    network.require_client_command("proposal", "announce", f"{OLD_ADDRESS}27100", "--key", network.get_key_path(2, 0))
    network.distribute_genesis([2])
    assert network.start_hosts([2])
    settle_transfers(network.start_server().client, network.treasury, account, 1, 1)
    verification = network.wait_for_archive("--json")
    network.stop_hosts()
    network.stop_process(network.archiver)
    for host in hosts[1:]:
        network.delete_data(host)
    genesis = network.read_genesis()
    # They are certified.
    handovers = genesis.pop("handovers", [])
    genesis = json.loads(json.dumps(genesis).replace(OLD_ADDRESS, NEW_ADDRESS)) | {"handovers": handovers}
    with open(f"{network.directory}/genesis.json", "w") as file:
        json.dump(genesis, file)
    network.distribute_genesis(hosts)
    result = network.run_restore(*IDLE_LOSS_OPTIONS, hosts=hosts)
    print_step("plan:", describe_command(result))
    shown = network.require_command("genesis", "show", "--network", network.directory)
    if result.returncode != 0 or shown.count(NEW_ADDRESS) != 4:
        report_result(False, f"expected 4 validators at {NEW_ADDRESS}, got exit code {result.returncode} and {shown}")
    if losses := list_losses(verification, result):
        report_result(False, f"expected only the loss of empty blocks, got {losses}")
    network.start_archiver()
    balance = network.start_hosts(hosts) and network.start_server().client.get_balance(account)
    report_result(balance == 1001, f"expected the balance 1001, got {balance}")
