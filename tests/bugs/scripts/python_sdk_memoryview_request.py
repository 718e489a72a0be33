"""A stored request that is read back as a `memoryview`, as psycopg2 returns a bytea, never gets a final error.

The batch has one request whose id is 25 hours old, and 50 new ones. The control passes `bytes`.
"""

import collections

import mojave_ledger as mojave

from support.localnet import Deployment, run_scenario
from support.script import IS_CONTROL, get_time_ms


def run_test(deployment: Deployment) -> tuple[bool, str]:
    deployment.start_network("--no-indexer", "--emulate-link", "20,0,0")
    ledger, treasury = deployment.ledger, deployment.treasury
    [wallet] = deployment.open_wallets(1, 0)
    convert = bytes if IS_CONTROL else lambda data: memoryview(data).cast("c")
    payment = mojave.Transfer(wallet.account, 1)
    print(
        "a current request:", ledger.submit(mojave.SignedRequest(convert(ledger.sign(treasury, payment).data))).status
    )
    old = ledger.sign(treasury, payment, request_id=mojave.create_request_id(get_time_ms() - 25 * 3_600_000))
    requests = [mojave.SignedRequest(convert(old.data))] + [ledger.sign(treasury, payment) for _ in range(50)]
    old_result, *results = ledger.submit_batch(requests)
    counts = collections.Counter(getattr(result, "status", None) or result.code for result in results)
    print("the old request:", old_result)
    has_bug = not old_result.is_final or set(counts) != {"settled"}
    return (
        has_bug,
        f"the old request has the code {old_result.code} and "
        f"is_final={old_result.is_final}; the others are {dict(counts)}",
    )


run_scenario(run_test)
