"""As duplicate_confirmed_by_other_operation.py, on a network whose validators have not activated protocol 6."""

import mojave_ledger as mojave

from support.script import IS_CONTROL, run_script
from support.validator_network import Network


def main() -> tuple[bool, str]:
    with Network(2, protocol_version=5) as network:
        ledger = network.connect_ledger("gateway")
        sender, recipient = network.open_accounts(2, shard=0, balance=1000)
        reference, codes = mojave.create_reference("ch_1", is_unique=True), []
        transfer = mojave.Transfer(network.create_signer(shard=1).account, 500)
        # The second request must execute while the first one is in transit to its missing recipient.
        while "reference_released" not in codes:
            requests = [ledger.sign(sender, transfer, reference=reference) for _ in range(2)]
            codes = [result.code for result in ledger.submit_batch(requests)]
        if not IS_CONTROL:
            network.send_request(sender, mojave.Transfer(recipient.account, 7), reference=reference)
        [result] = ledger.submit_batch([requests[codes.index("reference_released")]])
        return result.code == "reference_released", f"the resend of the duplicate gave {result.code}"


run_script(main)
