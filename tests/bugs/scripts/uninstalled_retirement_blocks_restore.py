"""No restore is possible between the automatic retirement of a shard and the operator's `mojave proposal install`.

The plan demands a genesis.json with the retirement. Only that command writes one, and it needs a quorum of shard 0, of
which two disks are lost. --control runs the command before the loss.
"""

import json
import time

from support.host_network import Network, describe_command
from support.script import IS_CONTROL, print_step, report_result, wait_until

with Network(2, "[parameters]\nmax_concurrent_moves=4096\n") as network:
    network.start_archiver()
    assert network.start_hosts()
    network.apply_proposal("--retire-shard", 1)
    network.distribute_genesis(range(4))
    network.require_client_command("plan", "submit", *range(1, 4096, 2), "--to", 0, "--no-wait")
    assert wait_until(
        lambda: json.loads(network.require_client_command("proposal", "show", "--json"))["retired_shards"]
    )
    time.sleep(3)
    gateway = network.start_server()
    (account,) = network.open_accounts(gateway.client, [1], 1000)
    if IS_CONTROL:
        network.require_client_command("proposal", "install")
        network.distribute_genesis(range(4))
    network.wait_for_archive()
    network.kill_hosts([2, 3])
    for host in (2, 3):
        network.delete_data(host)
    network.stop_hosts()
    network.stop_process(network.archiver)
    network.kill_process(gateway)
    result = network.run_restore("--max-discarded-blocks", 1000)
    print_step("plan:", describe_command(result))
    if result.returncode != 0:
        assert "added or retired" in result.stderr
        report_result(
            False,
            f"with f+1 intact disks and a complete archive, expected "
            f"a restore, got {result.stderr.strip().splitlines()[-1]}",
        )
    network.start_archiver()
    for host in range(4):
        network.start_host(host)
    balance = network.start_server().client.get_balance(account)
    report_result(balance == 1000, f"expected the balance 1000, got {balance}")
