"""Cached seat maps through the Python SDK and in the dashboard."""

import dataclasses
import itertools

import pytest
from playwright.sync_api import expect

import mojave_ledger as mojave

TERMS = mojave.TicketTerms(face_price=10, royalty_bps=0, resale_cap=10)


def issue_event(localnet):
    [issuer, buyer] = localnet.open_wallets(2, 10_000)
    ranges = [mojave.SeatRange(3, 70, TERMS), mojave.SeatRange(1001, 60_000, TERMS)]
    localnet.settle_operations(issuer, [mojave.IssueTickets(1, seats) for seats in ranges])
    event = mojave.EventId(issuer.account, 1)

    def buy_seats(seats):
        localnet.settle_operations(buyer, [mojave.Purchase(issuer.account, event, mojave.NamedSeats(seats), 100)])

    return event, buy_seats


def test_followed_map_equals_a_fresh_one(localnet):
    event, buy_seats = issue_event(localnet)
    maps = localnet.ledger.follow_availability(event)
    first = next(maps)
    for sold_count, seats in [(3, [4, 72, 1001]), (5, [5, 61_000])]:
        buy_seats(seats)
        followed = next(newest for newest in maps if newest.counts.sold == sold_count)
        fresh = localnet.ledger.get_availability(event, max_age_ms=0)
        assert dataclasses.replace(followed, height=fresh.height, age_ms=fresh.age_ms) == fresh
    assert list(fresh.list_seats("sold")) == [4, 5, 72, 1001, 61_000]
    assert list(itertools.islice(fresh.list_seats(), 2)) == [3, 6]
    assert (first.get_state(4), first.ranges[0].counts.available) == ("available", 70)
    with pytest.raises(KeyError, match="seat 73"):
        fresh.get_state(73)
    with pytest.raises(ValueError, match="counts_only"):
        localnet.ledger.get_availability(event, counts_only=True).get_state(4)
    unknown_event = mojave.EventId(event.issuer, 2)
    assert localnet.ledger.get_availability(unknown_event) is None
    with pytest.raises(mojave.LedgerError, match="has no event 2"):
        next(localnet.ledger.follow_availability(unknown_event))


def test_dashboard_draws_seats_as_they_sell(localnet, page):
    event, buy_seats = issue_event(localnet)
    page.goto(localnet.url)
    page.get_by_label("Event").fill(f"{event.issuer}/1")
    page.get_by_role("button", name="Show").click()
    expect(page.locator("#seat-counts")).to_contain_text("60,070 available")
    read_pixel = "canvas => [...canvas.getContext('2d').getImageData(0, 0, 1, 1).data]"
    available_color = page.locator("#seat-map").evaluate(read_pixel)
    buy_seats([3, 1001])
    expect(page.locator("#seat-counts")).to_contain_text("2 sold")
    assert page.locator("#seat-map").evaluate(read_pixel) != available_color
    page.locator("#seat-map").hover(position={"x": 1, "y": 1})
    expect(page.locator("#seat-detail")).to_have_text("Seat 3: sold, face price 10")
    page.goto(f"{localnet.url}/#event={event.issuer}/2")
    expect(page.locator("#seat-status")).to_contain_text("has no event 2")
    expect(page.locator("#seats")).to_be_hidden()
