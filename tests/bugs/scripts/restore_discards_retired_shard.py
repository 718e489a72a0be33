"""The archiver is down while a shard drains and retires. Later the network is restored from all disks of the live
shard, which loses nothing. The proof of a payment that was settled on the retired shard, and that the restore keeps,
must stay valid.

Control: the archiver keeps running.
"""

import time

import mojave_ledger as mojave

from support.real_network import FAST_DRAIN_PARAMETERS, Network
from support.script import IS_CONTROL, SETUP_TIMEOUT_S, print_step, require, run_script

# A shard that has sealed a record retires only once that has expired.
PARAMETERS = FAST_DRAIN_PARAMETERS | {"record_retention_ms": 90_000}


def main() -> tuple[bool, str]:
    with Network(shard_count=2, host_count=8, parameters=PARAMETERS) as network:
        network.start_hosts()
        network.start_archiver()
        network.start_planner()
        network.start_server("gateway", 8640)
        ledger = network.connect_ledger(8640)
        wallets = network.open_wallets(ledger, 20)
        payee = next(
            wallet
            for wallet in wallets
            if ledger.submit(ledger.sign(wallet, mojave.Transfer(wallet.account, 0))).shard == 1
        )
        network.run_checked("archive", "verify", "--archive", "archive", "--wait", SETUP_TIMEOUT_S)
        if not IS_CONTROL:
            network.kill_process("archiver")
        outcome = ledger.submit(ledger.sign(network.treasury, mojave.Transfer(payee.account, 777)))
        require(outcome.shard == 1, "the payment did not settle on shard 1")
        with open(f"{network.root}/payment.proof", "w") as file:
            file.write(outcome.proof.hex())
        network.apply_proposal("--retire-shard=1")
        require(network.wait_until_retired(1), "shard 1 did not retire")
        time.sleep(10)
        for validator in [name for name in network.directories if name.startswith("1-")]:
            network.remove_validator(network.directories.pop(validator), validator)
        network.run_checked("proposal", "install")
        network.distribute_genesis(["services", *network.list_hosts()])
        if not IS_CONTROL:
            network.start_archiver()
        network.run_checked("verify", "payment.proof", "--archive", "archive")
        result = network.restore_network()
        print_step(f"restore plan exits with {result.returncode}:\n{result.stdout}")
        if result.returncode:
            return False, "the restore is refused, although every disk of the live shard is intact"
        require(network.wait_until_ready(), "the validators did not become ready")
        network.start_server("gateway", 8640)
        balance = network.connect_ledger(8640, "operator/genesis.json").get_account(payee.account).balance
        require(balance == 1_000_777, f"the payee's balance is {balance}")
        result = network.run_command("verify", "payment.proof", "--archive", "archive", "--timeout", SETUP_TIMEOUT_S)
        return (
            result.returncode == 0,
            f"the payee still has the 777, and `verify` prints: {result.stdout.strip().splitlines()[-1]}",
        )


run_script(main)
