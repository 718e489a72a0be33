"""An event's feed must have every hop of the requests about that event (docs/indexer.md, Queries).

A fan buys one seat with a booking fee, as in the recipe "Buy and pay in one step". A second fan then orders the same
seat in an equal cart, which is rejected. The control sends the same two orders as purchases.
"""

import time

import mojave_ledger as mojave

from support.script import IS_CONTROL, run_script, wait_or_raise
from support.validator_network import Network


def main() -> tuple[bool, str]:
    with Network(2) as network:
        ledger = network.connect_ledger()
        promoter, shop = network.open_accounts(2, shard=0)
        fans = network.open_accounts(2, shard=1, balance=10_000)
        event = mojave.EventId(promoter.account, 1)
        network.send_request(
            promoter, mojave.IssueTickets(1, mojave.SeatRange(1, 10, mojave.TicketTerms(1000, 0, 2000)))
        )
        order = (promoter.account, event, mojave.NamedSeats([8]), 1000)
        operation = (
            mojave.Purchase(*order)
            if IS_CONTROL
            else mojave.Cart([mojave.PurchaseLeg(*order), mojave.PaymentLeg(shop.account, 150)])
        )
        codes = [network.get_result_code(fan, operation) for fan in fans]
        assert codes == ["settled", "seat_unavailable"], f"unexpected results {codes}"
        wait_or_raise(lambda: ledger.get_account(shop.account).balance or IS_CONTROL, "the booking fee")
        time.sleep(2)
        all_entries, event_entries = network.read_feed(), network.read_feed(event)
        missing_count = 0
        for fan, code in zip(fans, codes, strict=False):
            hops = [entry for entry in all_entries if entry.sender == fan.account]
            assert hops[0].event == event, f"the request's first entry has the event {hops[0].event}"
            shown = [entry for entry in event_entries if entry.sender == fan.account]
            missing = [entry for entry in hops if entry not in shown]
            missing_count += len(missing)
            print(
                f"outcome {code}: the event's feed has "
                f"{[(entry.kind, entry.status, entry.balance_change) for entry in shown]}"
            )
            print(f"  and lacks {[(entry.kind, entry.status, entry.balance_change) for entry in missing]}")
        total = sum(entry.balance_change for entry in event_entries)
        rejection_count = sum(entry.rejection == "seat_unavailable" for entry in event_entries)
        return missing_count == 0 and total == 0 and rejection_count > 0, (
            f"the event's feed lacks {missing_count} hops (expected "
            f"0), its balance changes add up to {total} (expected 0), "
            f"and {rejection_count} entries show the rejection (expected at least 1)"
        )


run_script(main)
