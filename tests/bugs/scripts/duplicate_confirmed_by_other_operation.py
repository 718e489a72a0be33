"""A duplicate is resent after its first request has returned and another operation has claimed the reference.

Its own operation has never been applied, so the answer must not be `duplicate_reference`, which callers take as a
success. In the control, no other operation claims the reference.
"""

import mojave_ledger as mojave

from support.localnet import Deployment, run_scenario
from support.script import IS_CONTROL


def run_test(deployment: Deployment) -> tuple[bool, str]:
    deployment.start_network("--no-indexer", "--emulate-link", "20,0,0")
    ledger, sender = deployment.ledger, deployment.treasury
    [recipient] = deployment.open_wallets(1, 0)
    reference, codes = mojave.create_reference("ch_1", is_unique=True), []
    # Only a transfer to another shard is in transit when the second one executes. Its recipient does not exist.
    while "reference_released" not in codes:
        transfer = mojave.Transfer(mojave.Signer().account, 500)
        requests = [ledger.sign(sender, transfer, reference=reference) for _ in range(2)]
        codes = [result.code for result in ledger.submit_batch(requests)]
    if not IS_CONTROL:
        ledger.submit(ledger.sign(sender, mojave.Transfer(recipient.account, 7), reference=reference))
    [result] = ledger.submit_batch([requests[codes.index("reference_released")]])
    return result.code == "duplicate_reference", f"the resend of the duplicate gave {result.code}"


run_scenario(run_test)
