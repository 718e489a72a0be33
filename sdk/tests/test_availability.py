"""Cached seat maps through the Python SDK and in the dashboard."""

import dataclasses
import itertools
import os
import subprocess
import tarfile
from pathlib import Path

import pytest
from playwright.sync_api import Page, expect
from support import Localnet, start_server, wait_until

import mojave_ledger as mojave

TERMS = mojave.TicketTerms(face_price=10, royalty_bps=0, resale_cap=10)
# What all tabs of a browser share for one HTTP/1.1 origin.
BROWSER_CONNECTION_COUNT = 6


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


def test_selected_seat_follows_its_state(localnet: Localnet, page: Page) -> None:
    event, buy_seats = issue_event(localnet)
    page.goto(f"{localnet.url}/#event={event.issuer}/1")
    expect(page.locator("#seat-counts")).to_contain_text("60,070 available")
    page.locator("#seat-map").hover(position={"x": 1, "y": 1})
    expect(page.locator("#seat-detail")).to_have_text("Seat 3: available, face price 10")
    page.locator("#seat-map").evaluate("canvas => { canvas.style.pointerEvents = 'none' }")
    buy_seats([3])
    expect(page.locator("#seat-detail")).to_have_text("Seat 3: sold, face price 10")


def test_dashboard_counts_the_seats_of_all_pages(localnet: Localnet, page: Page) -> None:
    [issuer, buyer] = localnet.open_wallets(2, 100)
    for first_seat in range(1, 600_000, 100_000):
        localnet.settle_operations(issuer, [mojave.IssueTickets(1, mojave.SeatRange(first_seat, 100_000, TERMS))])
    event = mojave.EventId(issuer.account, 1)
    page.goto(f"{localnet.url}/#event={event.issuer}/1")
    expect(page.locator("#seat-counts")).to_contain_text("600,000 available")
    localnet.settle_operations(buyer, [mojave.Purchase(issuer.account, event, mojave.NamedSeats([1, 600_000]), 100)])
    expect(page.locator("#seat-counts")).to_have_text("599,998 available0 held2 sold0 withdrawn")


def track_open_streams(page: Page) -> list[str]:
    """Returns a list that receives the URL of each seat stream that `page` requests."""
    urls: list[str] = []
    page.on("request", lambda request: "/stream" in request.url and urls.append(request.url))
    return urls


def test_dashboards_leave_the_connections_of_http1_free(localnet: Localnet, page: Page) -> None:
    event, buy_seats = issue_event(localnet)
    context = page.context.browser.new_context()
    tabs = [context.new_page() for _ in range(BROWSER_CONNECTION_COUNT + 1)]
    for tab in tabs:
        tab.goto(f"{localnet.url}/#event={event.issuer}/1")
        expect(tab.locator("#seat-counts")).to_contain_text("60,070 available")
    buy_seats([3])
    for tab in tabs:
        expect(tab.locator("#seat-counts")).to_contain_text("1 sold")
        expect(tab.locator("#connection")).to_have_text("◆ At risk")


FOLLOW_EVENT = """async ([genesis, issuer, count]) => {
    const mojave = await import("/shop/mojave.js");
    const ledger = await mojave.Ledger.connect(location.origin, mojave.Network.parse(genesis));
    window.soldCounts = Array(count).fill(null);
    const followSeats = async (index) => {
        const maps = ledger.followAvailability({ issuer, number: 1 });
        for await (const { counts } of maps) soldCounts[index] = counts.sold;
    };
    for (const index of soldCounts.keys()) followSeats(index);
    return ledger.followAvailability({ issuer, number: 2 }).next().catch((error) => error.code);
}"""


@pytest.mark.parametrize("is_http2", [False, True])
def test_browser_follows_seats_by_a_stream_only_over_http2(
    localnet: Localnet, page: Page, tmp_path: Path, is_http2: bool
) -> None:
    event, buy_seats = issue_event(localnet)
    certificate, key = tmp_path / "certificate.pem", tmp_path / "key.pem"
    request = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=gateway"]
    subprocess.run([*request, "-keyout", key, "-out", certificate], check=True, capture_output=True)
    options = ["--tls-certificate", certificate, "--tls-key", key] if is_http2 else []
    with tarfile.open(os.environ["MOJAVE_NPM_PACKAGE"]) as package:
        bundle = package.extractfile("package/dist/browser.js").read()
    tab = page.context.browser.new_page(ignore_https_errors=True)
    tab.route("**/shop/", lambda route: route.fulfill(content_type="text/html", body="<title>Shop</title>"))
    tab.route("**/shop/mojave.js", lambda route: route.fulfill(content_type="text/javascript", body=bundle))
    stream_urls, follower_count = track_open_streams(tab), BROWSER_CONNECTION_COUNT + 2
    with start_server("gateway", "--network", localnet.directory, "--listen", "127.0.0.1:0", *options) as gateway:
        tab.goto(f"{gateway.url}/shop/")
        genesis = (localnet.directory / "genesis.json").read_text()
        assert tab.evaluate(FOLLOW_EVENT, [genesis, event.issuer, follower_count]) == "not_found"
        wait_until(lambda: tab.evaluate("soldCounts") == [0] * follower_count)
        buy_seats([3])
        wait_until(lambda: tab.evaluate("soldCounts") == [1] * follower_count)
        wait_until(lambda: tab.evaluate("true") and bool(stream_urls) == is_http2)
