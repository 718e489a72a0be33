"""An outbox first sends a cart with a unique reference 5 s before its id leaves the record retention.
The cart's second leg is on a stopped shard, so it times out after 20 s.

A duplicate in between must not get `duplicate_reference`. Control: the cart has a current id."""

import time

import mojave_ledger as mojave

from support.accounts import describe_result
from support.real_network import Network
from support.script import IS_CONTROL, get_time_ms, require, run_script, wait_or_raise


def main() -> tuple[bool, str]:
    with Network(shard_count=2, host_count=8) as network:
        network.start_hosts()
        network.start_server("gateway", 8640)
        ledger = network.connect_ledger(8640, timeout_s=30)
        buyer, first_payee, second_payee = network.open_wallets(ledger, 3)
        for shard, wallet in ((0, buyer), (0, first_payee), (1, second_payee)):
            network.run_command("plan", "submit", "--to", shard, wallet.account)
        for host in network.list_hosts(1):
            network.stop_process(host)
        cart = mojave.Cart([mojave.PaymentLeg(first_payee.account, 5), mojave.PaymentLeg(second_payee.account, 5)])
        reference = mojave.create_reference("order-1", is_unique=True)
        age_ms = 0 if IS_CONTROL else ledger.network.parameters.record_retention_ms - 5000
        request_id = mojave.create_request_id(get_time_ms() - age_ms)
        first = ledger.sign(buyer, cart, request_id=request_id, reference=reference)
        require(ledger.submit(first, wait_for="saved").status == "saved", "the cart is not in transit")
        time.sleep(10)
        code = describe_result(ledger.submit_batch([ledger.sign(buyer, cart, reference=reference)])[0])
        wait_or_raise(lambda: not ledger.get_reference_claim(buyer.account, "order-1"), "the cart's timeout")
        gain = ledger.get_account(first_payee.account).balance - 1_000_000
        return code != "duplicate_reference", f"the duplicate got {code}; the cart then timed out, and paid {gain}"


run_script(main)
