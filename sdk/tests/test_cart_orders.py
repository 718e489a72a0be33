"""Carts and reserved listings through the gateway, the command line and the index."""

import json

import pytest
from support import wait_until

import mojave_ledger as mojave


def issue_event(localnet, issuer):
    seats = mojave.SeatRange(1, 10, mojave.TicketTerms(1000, 1000, 5000))
    localnet.settle_operations(issuer, [mojave.IssueTickets(1, seats)])
    return mojave.EventId(issuer.account, 1)


def list_statement(ledger, account, last_kind):
    """Returns the entries, oldest first, once the index has one of `last_kind`."""
    wait_until(lambda: any(entry.kind == last_kind for entry in ledger.list_statement(account)))
    return list(ledger.list_statement(account))[::-1]


def test_cart_takes_effect_wholly_or_not_at_all(localnet):
    ledger, (promoter, garage, fan, reseller, charity) = localnet.ledger, localnet.open_wallets(5, 10_000)
    concert, parking = issue_event(localnet, promoter), issue_event(localnet, garage)
    ticket = mojave.TicketId(concert, 9)
    ledger.submit(ledger.sign(reseller, mojave.Purchase(promoter.account, concert, mojave.NamedSeats([9]), 1000)))
    ledger.submit(ledger.sign(reseller, mojave.ListTicketForBuyer(ticket, 2000, fan.account)))
    with pytest.raises(mojave.RejectedError, match="seat_unavailable"):
        ledger.submit(ledger.sign(charity, mojave.Purchase(reseller.account, concert, mojave.NamedSeats([9]), 2000)))
    legs = [
        mojave.PurchaseLeg(reseller.account, concert, mojave.NamedSeats([9]), 2500),
        mojave.PaymentLeg(charity.account, 300),
        mojave.PurchaseLeg(garage.account, parking, mojave.AnySeats(2), 2000),
    ]

    sold_leg = mojave.PurchaseLeg(promoter.account, concert, mojave.NamedSeats([11]), 1000)
    rejected = ledger.sign(fan, mojave.Cart([*legs, sold_leg]))
    for _ in range(2):
        with pytest.raises(mojave.RejectedError, match="seat_unavailable") as caught:
            ledger.submit(rejected)
        assert (caught.value.outcome.leg_index, caught.value.outcome.seats) == (3, [])
    record = ledger.get_request(fan.account, caught.value.outcome.request_id)
    assert (record.leg_index, record.seats) == (3, [])
    rejection = list_statement(ledger, fan.account, "cart_rejection")
    assert [entry.leg_index for entry in rejection if entry.status == "rejected"] == [3, 3]
    for seller in (reseller, garage):
        list_statement(ledger, seller.account, "leg_return")
    assert (ledger.get_account(fan.account).balance, list(ledger.list_tickets(fan.account))) == (10_000, [])
    assert list(ledger.list_listings(concert)) == []

    cart = mojave.Cart(legs)
    tickets = mojave.list_cart_tickets(cart, ledger.submit(ledger.sign(fan, cart)))
    assert tickets == [ticket, mojave.TicketId(parking, 1), mojave.TicketId(parking, 2)]
    settlement = list_statement(ledger, fan.account, "cart_settlement")[-1]
    assert (settlement.balance_change, settlement.balance, settlement.tickets) == (-4300, 5700, tickets)
    sale = list_statement(ledger, reseller.account, "leg_payment")[-1]
    assert (sale.sale.gross, sale.sale.royalty, sale.event, sale.counterparty) == (2000, 200, concert, fan.account)
    assert list_statement(ledger, charity.account, "leg_payment")[-1].balance == 10_300
    kinds = [entry.kind for entry in ledger.list_ticket_history(ticket)][::-1]
    assert kinds[2:] == ["list_ticket_for_buyer", "leg", "leg_return", "leg", "cart_settlement", "leg_payment"]

    def list_cart_hops(event):
        entries = ledger.read_changes(about=event).items
        return [entry for entry in entries if entry.sender == fan.account]

    # Each event's feed has every hop of both carts, whose last ones may be in transit.
    wait_until(lambda: sum(entry.balance_change for entry in list_cart_hops(concert)) == 0)
    hops = list_cart_hops(parking)
    assert sum(entry.balance_change for entry in hops) == 0
    assert [entry.kind for entry in hops if entry.status == "rejected"] == ["leg_refusal", "cart_rejection"]
    assert sum(entry.kind == "leg_payment" for entry in hops) == 3


def test_command_buys_and_pays_in_one_request(localnet):
    promoter, payee = localnet.open_wallets(2, 0)
    event = f"{issue_event(localnet, promoter).issuer}/1"
    legs = [f"pay --to {payee.account} --amount 5", f"buy {event} --seats 4,5 --max-total 2000"]
    result = json.loads(localnet.run_command("cart", "--from", "treasury", "--json", *legs).stdout)
    assert (result["status"], result["tickets"]) == ("settled", [f"{event}/4", f"{event}/5"])
    result = localnet.run_command("cart", "--from", "treasury", "--json", *legs, check=False)
    assert (result.returncode, json.loads(result.stdout)["code"]) == (1, "seat_unavailable")
    result = localnet.run_command("cart", "--from", "treasury", legs[0], "pay --to x", check=False)
    assert "leg 1" in result.stderr
    assert "--amount" in result.stderr
    localnet.run_command("ticket", "list", f"{event}/4", "--from", "treasury", "--price", 7, "--buyer", payee.account)
    # The payee's answer to the rejected cart may arrive after the listing.
    entries = list_statement(localnet.ledger, localnet.treasury.account, "list_ticket_for_buyer")
    listing = [entry for entry in entries if entry.kind == "list_ticket_for_buyer"][-1]
    assert (listing.counterparty, listing.price) == (payee.account, 7)
