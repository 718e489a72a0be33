"""A restore with every disk intact must store the unarchived blocks of a retired shard, or no index is ever complete.

Shard 1 retires while the archiver is down, and `proposal install` writes that to genesis.json. --control omits
`proposal install`, so the plan takes the shard for a draining one.
"""

import re
from typing import Any

from support.host_network import Network, describe_command, settle_transfers
from support.script import IS_CONTROL, print_step, report_result, wait_until


def read_state(network: Network) -> Any:
    return re.search(r"^(\w+) +shard 1$", network.require_client_command("proposal", "show"), re.M)[1]


with Network(2, "[parameters]\nmax_concurrent_moves=4096\n") as network:
    network.start_archiver()
    assert network.start_hosts()
    gateway = network.start_server()
    sender, recipient = network.open_accounts(gateway.client, [1, 3], 1000)
    network.wait_for_archive()
    network.stop_process(network.archiver)
    settle_transfers(gateway.client, sender, recipient, 7, 5)
    network.kill_process(gateway)
    network.apply_proposal("--retire-shard", 1)
    network.require_client_command("plan", "submit", *range(1, 4096, 2), "--to", 0, "--no-wait")
    assert wait_until(lambda: read_state(network) != "draining")
    if not IS_CONTROL:
        network.require_client_command("proposal", "install")
    network.distribute_genesis(range(4))
    print_step(
        "state:",
        read_state(network),
        "; retired in genesis.json:",
        list(network.read_genesis()["governance"].get("retired_shards") or []),
    )
    network.stop_hosts()
    result = network.run_restore()
    print_step("plan:", describe_command(result))
    if result.returncode != 0:
        report_result(False, "the restore is refused, although every disk is intact")
    network.start_archiver()
    for host in range(4):
        network.start_host(host)
    assert wait_until(lambda: all(network.read_metric(host, "mojave_ready") for host in range(4)))
    verification = network.run_client_command("archive", "verify", "--archive", network.archive, "--wait", 15)
    print_step("verify:", describe_command(verification))
    report_result(verification.returncode == 0, f"the plan has left a gap: {'keeps a gap' in result.stdout}")
