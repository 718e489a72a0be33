"""The steps of docs/restore.md for a new archive must keep all that the disks have.

The plan must refuse the location until an archiver has marked it, since an unmounted archive looks the same.
"""

import os

from support.host_network import Network, describe_command, settle_transfers
from support.script import print_step, report_result, require

with Network(2) as network:
    network.start_archiver()
    assert network.start_hosts()
    client = network.start_server().client
    (account,) = network.open_accounts(client, [1], 1000)
    settle_transfers(client, network.treasury, account, 1, 5)
    network.stop_hosts()
    network.stop_process(network.archiver)
    network.archive = f"{network.root}/new-archive"
    os.mkdir(network.archive)
    require("no archiver of network" in network.run_restore().stderr, "the plan has accepted an unmarked location")
    network.stop_process(network.start_archiver())
    result = network.run_restore()
    print_step("plan:", describe_command(result))
    if result.returncode != 0:
        report_result(False, f"expected a restore, got {result.stderr[-300:]}")
    network.start_archiver()
    balance = network.start_hosts() and network.start_server().client.get_balance(account)
    report_result(balance == 1005, f"expected the balance 1005, got {balance}")
