"""A cart with held seats is rejected for its payment leg. The corrected cart follows at once, and must buy the seats.

The seller's shard is paused while the corrected cart is first sent, so the rejected cart still has the seats.
The control sends the corrected cart once the seats are held again.
"""

import signal
import time

import mojave_ledger as mojave

from support.accounts import describe_result
from support.script import IS_CONTROL, PROTOCOL_VERSION, require, run_script
from support.validator_network import Network

PROTOCOL_5_FAILURE = r"the corrected cart is hold_not_found"


def main() -> tuple[bool, str]:
    with Network(3, protocol_version=PROTOCOL_VERSION) as network:
        ledger = network.connect_ledger("gateway")
        [promoter], (shop, buyer) = network.open_accounts(1, shard=1), network.open_accounts(2, shard=0, balance=10**4)
        event = mojave.EventId(promoter.account, 1)
        network.send_request(
            promoter, mojave.IssueTickets(1, mojave.SeatRange(1, 100, mojave.TicketTerms(1000, 0, 2000)))
        )
        network.send_request(promoter, mojave.SetSaleRules(1, mojave.SaleRules(4, hold_ms=600_000)))
        seats = network.send_request(buyer, mojave.HoldSeats(event, mojave.AnySeats(1), 1000)).seats

        def build_cart(payee: mojave.Signer) -> mojave.Cart:
            return mojave.Cart(
                [
                    mojave.PurchaseLeg(promoter.account, event, mojave.HeldSeats(seats), 1000),
                    mojave.PaymentLeg(payee.account, 150),
                ]
            )

        network.signal_shard(1, signal.SIGSTOP)
        code = network.get_result_code(buyer, build_cart(network.create_signer(2)))
        require(code == "unknown_recipient", f"the first cart is {code}")
        if IS_CONTROL:
            network.signal_shard(1, signal.SIGCONT)
            time.sleep(10)
        request = ledger.sign(buyer, build_cart(shop))
        mojave.Ledger(network.url, network.genesis, 10).submit_batch([request], wait_for="saved")
        network.signal_shard(1, signal.SIGCONT)
        code = describe_result(ledger.submit_batch([request])[0])
        return code == "settled", f"the corrected cart is {code}, expected settled"


run_script(main)
