"""A shard retires, and its keys and inputs are destroyed before any `proposal install`. Then the other shard loses
every disk. The restore must need nothing of the retired shard, and so must the next one.
"""

import glob
import shutil

import mojave_ledger as mojave

from support.losses import IDLE_LOSS_OPTIONS, list_losses
from support.real_network import FAST_DRAIN_PARAMETERS, Network
from support.script import SETUP_TIMEOUT_S, require, run_script, wait_or_raise


def main() -> tuple[bool, str]:
    with Network(shard_count=2, host_count=8, parameters=FAST_DRAIN_PARAMETERS) as network:
        network.start_hosts()
        network.start_archiver()
        network.start_planner()
        network.apply_proposal("--retire-shard=1")
        wait_or_raise(lambda: "retired   shard 1" in network.run_checked("proposal", "show"), "the retirement")
        network.start_server("gateway", 8640)
        wallets = network.open_wallets(network.connect_ledger(8640), 20)
        for validator in [name for name in network.directories if name.startswith("1-")]:
            network.remove_validator(network.directories.pop(validator), validator)
        for path in glob.glob(f"{network.root}/archive/*/inputs/1"):
            shutil.rmtree(path)
        for restore_count in (1, 2):
            network.start_server("gateway", 8640 + restore_count)
            ledger = network.connect_ledger(8640 + restore_count, "operator/genesis.json")
            ledger.submit(ledger.sign(network.treasury, mojave.Transfer(wallets[0].account, 1)))
            options = ("--archive", "archive", "--shard", 0, "--wait", SETUP_TIMEOUT_S, "--json")
            verification = network.run_checked("archive", "verify", *options)
            result = network.restore_network(network.list_hosts(), IDLE_LOSS_OPTIONS)
            if result.returncode:
                return False, f"restore {restore_count} exits with {result.returncode}: {result.stderr[-300:]}"
            if losses := list_losses(verification, result):
                return False, f"expected restore {restore_count} to lose only empty blocks, got {losses}"
            require(network.wait_until_ready(), "the validators did not become ready")
        network.start_server("gateway", 8650)
        ledger = network.connect_ledger(8650, "operator/genesis.json")
        total = sum(ledger.get_account(wallet.account).balance for wallet in wallets)
        return total == 20_000_002, f"expected 20000002 in the wallets, got {total}"


run_script(main)
