"""A restore must follow the cut's shards, whichever genesis.json has.

The first restore has a genesis.json without the added shard. The second has one with a shard that was added after the
end of the archive.
"""

import shutil

from support.host_network import Network, describe_command, settle_transfers
from support.script import print_step, report_result, wait_or_raise

with Network(1) as network:

    def restore_and_check(hosts: list[int | str], added_hosts: list[str], *options: object) -> None:
        for host in [*hosts, *added_hosts]:
            network.delete_data(host)
        processes = network.start_host_restores(added_hosts)
        result = network.run_restore(*options, hosts=hosts)
        print_step("plan:", describe_command(result))
        if result.returncode != 0:
            report_result(False, f"expected a restore, got {result.stderr[-300:]}")
        for process in processes:
            network.stop_process(process)
        network.start_archiver()
        balance = network.start_hosts(hosts) and network.start_server().client.get_balance(account)
        if balance != 1001:
            report_result(False, f"expected the balance 1001, got {balance}")
        network.require_client_command("audit")

    network.start_archiver()
    assert network.start_hosts()
    (account,) = network.open_accounts(network.start_server().client, [5], 1000)
    shutil.copy(f"{network.directory}/genesis.json", f"{network.root}/first.json")
    hosts = [*range(4), *network.add_shard(1, 27000)]
    assert network.start_hosts(hosts[4:])
    network.require_client_command("plan", "submit", 5, "--to", 1)
    settle_transfers(network.start_server().client, network.treasury, account, 1, 1)
    network.wait_for_archive()
    wait_or_raise(lambda: network.rehearse_restore().returncode == 0, "a complete rehearsal")
    network.stop_hosts()
    network.stop_process(network.archiver)
    shutil.copy(f"{network.root}/first.json", f"{network.directory}/genesis.json")
    network.distribute_genesis(range(4))
    restore_and_check(hosts, [], "--max-discarded-blocks", 1000)

    settle_transfers(network.start_server().client, account, network.treasury, 0, 1)
    network.wait_for_archive()
    network.stop_process(network.archiver)
    later_hosts = network.add_shard(2, 27200)
    assert network.start_hosts(later_hosts)
    network.stop_hosts()
    restore_and_check(hosts, later_hosts, "--max-discarded-blocks", 1000)
    shard_count = len(network.read_genesis()["restores"][-1]["heights"])
    report_result(shard_count == 2, f"expected 2 shards after the second restore, got {shard_count}")
