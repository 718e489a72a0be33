"""A dishonest gateway reports a time so early that a payment's record ends seconds after its execution.

It withholds the outcome, and the payer resends through an honest gateway. In the control, it reports the true time.
"""

import time
from typing import Any

import mojave_ledger as mojave

from support.accounts import describe_result
from support.gateway_proxy import start_proxy
from support.localnet import Deployment, run_scenario
from support.script import IS_CONTROL, SETUP_TIMEOUT_S, get_time_ms

RETENTION_MS = 24 * 3_600_000
REMAINING_S = 15


def run_case(deployment: Deployment) -> tuple[bool, str]:
    deployment.start_network("--no-indexer", shard_count=1)
    [payee] = deployment.open_wallets(1, 0)

    def backdate_clock(_path: str, document: Any) -> None:
        if not IS_CONTROL:
            document.update(time_ms=get_time_ms() - RETENTION_MS + 1000 * REMAINING_S, newest_certificate=None)

    with mojave.Ledger(start_proxy(deployment.url, backdate_clock), deployment.network, SETUP_TIMEOUT_S) as ledger:
        payment = ledger.sign(deployment.treasury, mojave.Transfer(payee.account, 5))
    # The dishonest gateway forwards the request, and discards the result.
    deployment.ledger.submit_batch([payment])
    time.sleep(REMAINING_S)
    deployment.open_wallets(1, 0)
    result = describe_result(deployment.ledger.submit_batch([payment])[0])
    balance = deployment.ledger.get_account(payee.account).balance
    return (result, balance) != ("settled", 5), f"the payee has {balance}, and the resend gave {result}"


run_scenario(run_case)
