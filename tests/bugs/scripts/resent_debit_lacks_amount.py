"""A controller takes all of an account with `allows_partial`. A resend and a look-up must show the amount taken.

The control reads only the first outcome.
"""

import mojave_ledger as mojave

from support.script import IS_CONTROL, PROTOCOL_VERSION, run_script
from support.validator_network import Network

PROTOCOL_5_FAILURE = r"the amounts are \[700, None, None\]"

BALANCE = 700


def main() -> tuple[bool, str]:
    with Network(2, protocol_version=PROTOCOL_VERSION) as network:
        ledger = network.connect_ledger("gateway")
        [fan] = network.open_accounts(1, shard=1, balance=BALANCE)
        network.send_request(fan, mojave.AcceptController())
        request = ledger.sign(network.registrar, mojave.DebitAccount(fan.account, 5000, allows_partial=True))
        results = [ledger.submit(request)]
        if not IS_CONTROL:
            results += [ledger.submit(request), ledger.get_request(network.registrar.account, request.request_id)]
        amounts = [result.debited_amount for result in results]
        is_correct = set(amounts) == {BALANCE} and not any(result.seats for result in results)
        return is_correct, f"the amounts are {amounts}, expected {BALANCE} and no seats"


run_script(main)
