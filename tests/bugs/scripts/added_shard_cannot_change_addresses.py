"""After the loss of all machines, a network with an added shard cannot be restored on machines with other addresses.

docs/proposals.md says that editing `address` in every genesis.json works. --control edits the addresses of shard 0
instead.
"""

from support.host_network import Network, describe_command, settle_transfers
from support.losses import IDLE_LOSS_OPTIONS, list_losses
from support.script import IS_CONTROL, print_step, report_result, wait_until

OLD_ADDRESS, NEW_ADDRESS = "127.0.0.2", "127.0.0.3"

with Network(1) as network:
    network.start_archiver()
    assert network.start_hosts()
    gateway = network.start_server()
    (account,) = network.open_accounts(gateway.client, [5], 1000)
    added_hosts = network.add_shard(1, 27000, OLD_ADDRESS)
    hosts = [*range(4), *added_hosts]
    assert network.start_hosts(added_hosts)
    network.require_client_command("plan", "submit", 5, "--to", 1)
    settle_transfers(network.start_server().client, network.treasury, account, 1, 1)
    verification = network.wait_for_archive("--json")
    assert wait_until(lambda: network.rehearse_restore().returncode == 0)
    network.stop_hosts()
    network.stop_process(network.archiver)
    for host in hosts:
        network.delete_data(host)
    with open(f"{network.directory}/genesis.json", "r+") as file:
        text = file.read().replace("127.0.0.1:" if IS_CONTROL else f"{OLD_ADDRESS}:", f"{NEW_ADDRESS}:")
        file.seek(0)
        file.write(text)
    assert text.count(NEW_ADDRESS) == 4
    network.distribute_genesis(hosts)
    result = network.run_restore(*IDLE_LOSS_OPTIONS, hosts=hosts)
    print_step("plan:", describe_command(result))
    if result.returncode != 0:
        report_result(False, f"expected a restore at the new addresses, got {result.stderr.strip().splitlines()[-1]}")
    if losses := list_losses(verification, result):
        report_result(False, f"expected only the loss of empty blocks, got {losses}")
    shown = network.require_command("genesis", "show", "--network", network.directory)
    if shown.count(NEW_ADDRESS) != 4:
        report_result(False, f"expected 4 validators at {NEW_ADDRESS} after the restore, got {shown}")
    network.start_archiver()
    is_ready = network.start_hosts(hosts)
    balance = is_ready and network.start_server().client.get_balance(account)
    report_result(balance == 1001, f"expected the balance 1001, got {balance}")
