"""A plan names blocks without a certificate. Hosts that do not know those must verify the votes that decide them.

A first plan stores such blocks and reaches no host. Its votes are then removed from the archive, which leaves what a
signer who invents a commit can store. The control keeps them.
"""

import glob
import os
import shutil

from support.host_network import Network, describe_command, settle_transfers
from support.script import IS_CONTROL, print_step, require, run_script

PLAN_OPTIONS = ("--max-discarded-blocks", 1000)


def main() -> tuple[bool, str]:
    with Network(2) as network:
        network.start_archiver()
        require(network.start_hosts(), "the validators did not become ready")
        gateway = network.start_server()
        sender, recipient = network.open_accounts(gateway.client, [0, 1], 1000)
        network.wait_for_archive()
        network.stop_process(network.archiver)
        settle_transfers(gateway.client, sender, recipient, 1, 5)
        network.stop_hosts()
        network.kill_process(gateway)
        # Only the logs are left of the last blocks.
        for path in glob.glob(f"{network.root}/h*/validators/*/data/archive/*"):
            os.remove(path)
        result = network.run_restore(*PLAN_OPTIONS, host_archive=f"{network.root}/unmounted")
        require(result.returncode, "the first plan has not failed")
        require(network.read_genesis()["restores"][0]["uncertified_blocks"], "the plan has named no block")
        for host in range(4):
            network.delete_data(host)

        if not IS_CONTROL:
            paths = network.list_objects("inputs/*/votes")
            for index, path in enumerate(paths):
                shutil.move(path, f"{network.root}/votes{index}")
            result = network.run_restore(*PLAN_OPTIONS)
            print_step("without the votes:", describe_command(result))
            if "no votes that decide it" not in result.stdout + result.stderr:
                return False, f"expected the hosts to refuse the blocks, got exit code {result.returncode}"
            require(not network.read_genesis(network.get_host_directory(0)).get("restores"), "a host has installed")
            for index, path in enumerate(paths):
                shutil.move(f"{network.root}/votes{index}", path)
        result = network.run_restore(*PLAN_OPTIONS)
        print_step("with the votes:", describe_command(result))
        if result.returncode:
            return False, "the hosts have refused blocks that the votes decide"
        network.start_archiver()
        require(network.start_hosts(), "the restored validators did not become ready")
        client = network.start_server().client
        balances = [client.get_balance(account) for account in (sender, recipient)]
        return balances == [995, 1005], f"expected the balances [995, 1005], got {balances}"


run_script(main)
