"""Shard 1 loses every disk while the archiver is down, so shard 0 loses the blocks that depend on it. The hosts verify
that cause, and need no consent. One host first fails for a wrong --archive, and steps 2 and 3 are repeated as the
manual says.

The control has no failed attempt.
"""

import shutil

from support.host_network import Network, describe_command, settle_transfers
from support.script import IS_CONTROL, print_step, require, run_script

PLAN_OPTIONS = ("--max-discarded-blocks", 1000)


def main() -> tuple[bool, str]:
    with Network(2) as network:
        network.start_archiver()
        require(network.start_hosts(), "the validators did not become ready")
        gateway = network.start_server()
        first, second = network.open_accounts(gateway.client, [0, 1], 1000)
        network.wait_for_archive()
        network.stop_process(network.archiver)
        settle_transfers(gateway.client, second, first, 1, 5)
        settle_transfers(gateway.client, first, second, 1, 5)
        network.kill_hosts()
        for host in range(4):
            shutil.rmtree(network.get_data_directory(host, 1))
        if not IS_CONTROL:
            (process,) = network.start_host_restores([3], f"{network.root}/unmounted")
            result = network.run_restore(*PLAN_OPTIONS, hosts=range(3))
            network.stop_process(process)
            print_step(describe_command(result))
            require(result.returncode, "the first plan did not fail")
        result = network.run_restore(*PLAN_OPTIONS)
        print_step(describe_command(result))
        return (
            result.returncode == 0,
            f"expected exit code 0 of the plan, got {result.returncode}: {result.stderr[-400:]}",
        )


run_script(main)
