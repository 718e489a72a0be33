"""A cart with a unique reference is still in transit when its record expires, and a duplicate is executed then.

The cart times out, and a dishonest gateway answers the duplicate with `duplicate_reference`. Control: it edits nothing.
"""

import time

import mojave_ledger as mojave

from support.accounts import describe_result
from support.gateway_proxy import start_proxy, swap_duplicate_codes
from support.real_network import Network
from support.script import IS_CONTROL, get_time_ms, require, run_script, wait_or_raise

EXPECTED_FAILURE = r"the duplicate gives duplicate_reference"


def main() -> tuple[bool, str]:
    with Network(shard_count=2, host_count=8) as network:
        network.start_hosts()
        network.start_server("gateway", 8640)
        ledger = network.connect_ledger(8640)
        buyer, first_payee, second_payee = network.open_wallets(ledger, 3)
        for shard, wallet in ((0, buyer), (0, first_payee), (1, second_payee)):
            network.run_command("plan", "submit", "--to", shard, wallet.account)
        for host in network.list_hosts(1):
            network.stop_process(host)
        cart = mojave.Cart([mojave.PaymentLeg(first_payee.account, 5), mojave.PaymentLeg(second_payee.account, 5)])
        reference = mojave.create_reference("order-1", is_unique=True)
        expires_at_ms = get_time_ms() + 8000
        request_id = mojave.create_request_id(expires_at_ms - ledger.network.parameters.record_retention_ms)
        first = ledger.sign(buyer, cart, request_id=request_id, reference=reference)
        require(ledger.submit(first, wait_for="saved").status == "saved", "the cart is not in transit")
        time.sleep(max(0, expires_at_ms + 2000 - get_time_ms()) / 1000)
        duplicate = ledger.sign(buyer, cart, reference=reference)
        network.connect_ledger(8640, timeout_s=5).submit_batch([duplicate])
        wait_or_raise(lambda: not ledger.get_reference_claim(buyer.account, "order-1"), "the cart's timeout")
        url = "http://127.0.0.1:8640"
        url = url if IS_CONTROL else start_proxy(url, swap_duplicate_codes)
        code = describe_result(mojave.Ledger(url, ledger.network).submit_batch([duplicate])[0])
        return code != "duplicate_reference", f"the cart has timed out, and the duplicate gives {code}"


run_script(main)
