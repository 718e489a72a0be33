"""After the replacement of one validator of a host with several, no restore succeeds.

Validator 0-0 is replaced by a member in a new directory, as docs/handovers.md describes. Its former host keeps running
its validator of shard 1, and keeps the retired key. Expected: a restore with every disk intact exits with 0. --control
moves the former member's directory away first.
"""

import os

from support.host_network import Network, describe_command, settle_transfers
from support.script import IS_CONTROL, report_result

with Network(shard_count=2) as network:
    network.start_archiver()
    assert network.start_hosts()
    gateway = network.start_server()
    (account,) = network.open_accounts(gateway.client, [5], 1000)
    former_directory = os.path.dirname(network.get_key_path(0, 0))
    list_validators = network.list_validators
    network.list_validators = lambda host: [os.path.basename(former_directory)] if host == 0 else list_validators(host)
    network.replace_host(0, "successor", [1, 2, 3], 26100)
    network.list_validators = list_validators
    network.distribute_genesis([0])
    settle_transfers(gateway.client, network.treasury, account, 1, 10)
    network.wait_for_archive()
    network.kill_process(gateway)
    network.stop_hosts()
    network.stop_process(network.archiver)
    if IS_CONTROL:
        os.rename(former_directory, f"{network.root}/former-member")
    hosts = [0, 1, 2, 3, "successor"]
    result = network.run_restore(hosts=hosts)
    if result.returncode != 0:
        report_result(False, f"a restore with all disks intact has {describe_command(result)}")
    network.start_archiver()
    for host in hosts:
        network.start_host(host)
    assert network.wait_until_ready(hosts[1:])
    balance = network.start_server().client.get_balance(account)
    report_result(balance == 1010, f"expected the balance 1010, got {balance}")
