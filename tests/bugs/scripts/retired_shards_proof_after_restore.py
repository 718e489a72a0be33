"""A payment settles on a shard that then retires, and whose validators are removed. The network is restored.

An SDK must still verify the payment's proof through a gateway. In the control, the payment settles on the other shard.
"""

import mojave_ledger as mojave

from support.real_network import FAST_DRAIN_PARAMETERS, Network
from support.script import IS_CONTROL, SETUP_TIMEOUT_S, require, run_script

# A shard that has sealed a record retires only once that has expired.
PARAMETERS = FAST_DRAIN_PARAMETERS | {"record_retention_ms": 90_000}


def main() -> tuple[bool, str]:
    with Network(shard_count=2, host_count=8, parameters=PARAMETERS) as network:
        network.start_hosts()
        network.start_archiver()
        network.start_planner()
        network.start_server("gateway", 8640)
        ledger = network.connect_ledger(8640)
        wallets = network.open_wallets(ledger, 30)
        outcomes = ledger.submit_batch([ledger.sign(wallet, mojave.Transfer(wallet.account, 0)) for wallet in wallets])
        proof = next(outcome.proof for outcome in outcomes if outcome.shard == (0 if IS_CONTROL else 1))
        network.apply_proposal("--retire-shard=1")
        require(network.wait_until_retired(1), "shard 1 did not retire")
        network.run_checked("archive", "verify", "--archive", "archive", "--wait", SETUP_TIMEOUT_S)
        for validator in [name for name in network.directories if name.startswith("1-")]:
            network.remove_validator(network.directories.pop(validator), validator)
        network.run_checked("proposal", "install")
        network.distribute_genesis(["services", *network.list_hosts()])
        require(network.restore_network().returncode == 0, "the restore failed")
        require(network.wait_until_ready(), "the validators did not become ready")
        network.start_server("gateway", 8641)
        try:
            status = network.connect_ledger(8641, "operator/genesis.json").verify_proof(proof).status
        except mojave.LedgerError as error:
            status = error.code
        return status == "settled", f"verify_proof gives {status}"


run_script(main)
