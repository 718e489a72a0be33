"""A replacement is planned a second time while the new member runs and waits. `member join` must take part again, and
the member must then sign with its share of the second coin.

The control stops the new member before the second plan.
"""

import mojave_ledger as mojave

from support.real_network import Network
from support.script import IS_CONTROL, SETUP_TIMEOUT_S, SetupError, require, run_script, wait_until


def main() -> tuple[bool, str]:
    with Network(shard_count=1) as network:
        network.start_hosts()
        network.start_server("gateway", 8640)
        ledger = network.connect_ledger(8640)
        payer, payee = network.open_wallets(ledger, 2)
        # Without a key, `member replace` submits nothing.
        former, operator = network.replace_members(["0-3"], operator_keys=[], should_start=not IS_CONTROL)
        operator.wait(SETUP_TIMEOUT_S)
        new_host = network.directories["0-3"]
        if not IS_CONTROL:
            require(
                wait_until(lambda: "waiting for the handover" in network.read_log(new_host)),
                "the new member does not wait",
            )
        network.apply_proposal("--set=fee_bps=100")
        try:
            _, operator = network.replace_members(["0-3"], directory=new_host, should_start=IS_CONTROL)
        except SetupError as error:
            return False, str(error)
        require(operator.wait(SETUP_TIMEOUT_S) == 0, "`member replace` has failed")
        network.remove_validator(former["0-3"], "0-3")
        network.kill_process(network.directories["0-0"])
        try:
            for _ in range(10):
                ledger.submit(ledger.sign(payer, mojave.Transfer(payee.account, 1)))
        except mojave.LedgerError as error:
            return False, f"with 3 of 4 validators up, a payment ends with {error}"
        return True, "payments settle with the new member in the quorum"


run_script(main)
