"""The dashboard in headless Chromium."""

import json
import re
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx
import pytest
from playwright.sync_api import Page, expect
from support import TEST_TIMEOUT_S, Localnet, start_localnet, start_server, wait_until

import mojave_ledger as mojave


def test_dashboard_shows_load_verdicts_liars_and_conservation(localnet, page):
    urls, console_messages = [], []
    page.on("request", lambda request: urls.append(request.url))
    page.on("console", lambda message: console_messages.append(message.text))
    [wallet, *other_wallets] = localnet.open_wallets(30, 1_000_000)
    bucket = localnet.ledger.get_account(wallet.account).bucket
    localnet.run_command("plan", "pin", bucket)
    for shard in (0, 1):
        localnet.run_command("plan", "submit", bucket, "--to", shard, check=False)
    localnet.run_command("plan", "unpin", bucket)

    page.goto(localnet.url)
    expect(page.locator("#shards tr")).to_have_count(2)
    expect(page.locator("#shards .validator")).to_have_count(8)
    expect(page.locator("#summary")).to_contain_text("Money: conserved")
    expect(page.locator("#summary")).to_contain_text("Tickets: conserved")
    expect(page.locator("#verdicts tr").nth(0)).to_contain_text(f"Unpin bucket {bucket}Accepted")
    expect(page.locator("#verdicts")).to_contain_text("Rejected (pinned): a bucket is pinned")
    for _ in range(300):
        localnet.settle_operations(wallet, [mojave.Transfer(wallet.account, 1)] * 200)
        has_latency = re.search(r"\d ms", page.locator("#shards").inner_text())
        if has_latency and f"Hottest: bucket {bucket} " in page.locator("#bucket-detail").inner_text():
            break
    else:
        pytest.fail("the dashboard did not show the load")
    # A liar misbehaves toward its peers only on a shard with traffic, and `wallet` has loaded only its own.
    for sender in other_wallets * 10:
        if page.locator("#validator-problems").inner_text().count("is misbehaving") == 2:
            break
        localnet.settle_operations(sender, [mojave.Transfer(wallet.account, 1)] * 200)
    for shard in (0, 1):
        expect(page.locator("#validator-problems")).to_contain_text(f"Validator {shard}-0 is misbehaving")

    def is_selected_by_hover():
        # The panels above change their height with the load, which moves the map away from the pointer.
        page.locator("#heat-map").hover(position={"x": 100, "y": 10})
        return re.search(r"Selected: bucket \d+ on shard 0", page.locator("#bucket-detail").inner_text())

    wait_until(is_selected_by_hover)
    assert all(url.startswith(localnet.url) for url in urls)
    assert console_messages == []


def test_dashboard_shows_markup_as_text_and_reports_outages(localnet, page, tmp_path):
    """Another name gives another network id, so the validators refuse this gateway."""
    name = "<img src=x onerror=alert(1)><b>x</b>"
    genesis = json.loads((localnet.directory / "genesis.json").read_bytes())
    (tmp_path / "genesis.json").write_text(json.dumps({**genesis, "name": name}))
    with start_server("gateway", "--network", tmp_path, "--listen", "127.0.0.1:0") as gateway:
        page.goto(gateway.url)
        expect(page.locator("#network-name")).to_have_text(name)
        expect(page.locator("#shards tr").first).to_contain_text("No quorum")
        expect(page.locator("#validator-problems")).to_contain_text("Validator 1-3 is unreachable")
        expect(page.locator("#summary")).to_contain_text("MoneyUnknown")
        expect(page.get_by_role("alert")).to_contain_text("The gateway's last connection error")
    expect(page.locator("#connection")).to_contain_text("The gateway does not answer")


def fetch_overview(localnet: Localnet) -> dict:
    """Returns a sample in which every shard has answered."""

    def try_fetch() -> dict | None:
        overview = httpx.get(f"{localnet.url}/v1/overview", timeout=TEST_TIMEOUT_S).json()
        return overview if overview["control"] and overview["conservation"] else None

    return wait_until(try_fetch)


def test_lost_quorum_is_stated_at_the_top_and_hides_old_load(page: Page, tmp_path: Path) -> None:
    with start_localnet(tmp_path / "network", "--shards", 2) as localnet:
        page.goto(localnet.url)
        page.get_by_label("Bucket", exact=True).fill("1")
        for shard, detail in [(1, "bucket 1 on shard 1, cost unknown"), (0, "Unknown: shard 0 has no quorum")]:
            expect(page.locator("#connection")).to_have_text("● Live")
            expect(page.get_by_role("alert")).to_be_hidden()
            with localnet.pause_validators(f"{shard}-0", f"{shard}-1"):
                expect(page.get_by_role("alert")).to_contain_text(f"Shard {shard} has no quorum: 2 of 4 validators")
                expect(page.locator("#connection")).to_have_text("▲ Degraded")
                expect(page.locator("#bucket-detail")).to_contain_text(detail)
                expect(page.locator("#heat-map")).to_be_visible(visible=shard != 0)
        expect(page.locator("#bucket-detail")).to_contain_text("bucket 1 on shard 1, cost 0/s")


def test_page_opened_after_a_move_shows_its_cause_and_no_old_load(page: Page, tmp_path: Path) -> None:
    def send_load() -> None:
        while not stopped.is_set():
            localnet.settle_operations(wallet, [mojave.Transfer(wallet.account, 1)] * 50)

    with start_localnet(tmp_path / "network", "--shards", 2) as localnet, ThreadPoolExecutor(1) as executor:
        [wallet], stopped = localnet.open_wallets(1, 100), threading.Event()
        bucket = localnet.ledger.get_account(wallet.account).bucket
        source, destination = bucket % 2, 1 - bucket % 2
        load = executor.submit(send_load)
        try:
            wait_until(lambda: fetch_overview(localnet)["control"]["loads"][bucket] > 50)
            localnet.run_command("plan", "submit", source, source + 2, "--to", destination)
            wait_until(lambda: any(verdict["load"] for verdict in fetch_overview(localnet)["control"]["verdicts"]))
        finally:
            stopped.set()
        load.result()

        page.goto(localnet.url)
        expect(page.locator("#verdicts")).to_contain_text(f"Shard {source} was the hottest")
        expect(page.locator("#verdicts")).to_contain_text(f"Shard {source} → {destination}: {source}, {source + 2}")
        expect(page.locator("#bucket-detail")).to_have_text("No load")
        page.reload()
        expect(page.locator("#trend-summary")).to_contain_text(f"shard {source} had the peak")

        # Longer than the lifetime of a plan.
        wait_until(lambda: fetch_overview(localnet)["shards"][0]["block_age_ms"] > 11_000)
        localnet.run_command("plan", "submit", source, "--to", source)
        expect(page.locator("#verdicts tr").first).to_contain_text(f"from shard {destination} to {source}Finished")
        assert page.locator("#verdicts td:last-child").all_inner_texts() == ["Finished"] * 2


@pytest.mark.parametrize(("width", "committee_size"), [(320, 4), (390, 10), (700, 31), (1280, 10), (1280, 31)])
def test_every_column_is_visible(localnet: Localnet, page: Page, width: int, committee_size: int) -> None:
    overview = fetch_overview(localnet)
    for shard in overview["shards"]:
        figures = {"entries_per_s": 123_456, "commit_p50_ms": 1234, "commit_p99_ms": 12_345, "height": 123_456_789}
        shard.update(figures, validators=shard["validators"][:1] * committee_size)
    route = {"source": 0, "destination": 1}
    move = {"id": 12_345, "bucket": 4095, "phase": "caught_up", "age_ms": 100_000, "size_bytes": 123_456_789}
    verdict = {"ledger_time_ms": 0, "description": "Move 128 buckets", "rejection": "cooling_down", "reason": "a " * 30}
    routes = [{**route, "buckets": list(range(3000, 3128))}]
    overview["control"].update(moves=[{**move, **route}], verdicts=[{**verdict, "routes": routes}])
    page.route("**/v1/overview", lambda call: call.fulfill(json=overview))
    page.set_viewport_size({"width": width, "height": 800})
    page.goto(localnet.url)
    expect(page.locator("#shards .validator")).to_have_count(2 * committee_size)
    script = "elements => elements.filter(element => element.scrollWidth > element.clientWidth).map(e => e.innerText)"
    assert page.locator("html, .scroll, .tile, td").evaluate_all(script) == []


def test_buckets_are_reachable_by_keyboard_and_tap(localnet: Localnet, page: Page) -> None:
    overview = fetch_overview(localnet)
    overview["control"]["owners"] = [bucket % 2 for bucket in range(4096)]
    page.route("**/v1/overview", lambda call: call.fulfill(json=overview))
    page.set_viewport_size({"width": 390, "height": 800})
    page.goto(localnet.url)
    expect(page.locator("#heat-map")).to_be_visible()
    page.locator("#heat-map").focus()
    detail = page.locator("#bucket-detail")
    for keys, bucket in [
        ("End", 4095),
        ("ArrowLeft", 4093),
        ("Home ArrowRight", 2),
        ("ArrowDown ArrowRight ArrowUp", 4),
    ]:
        for key in keys.split():
            page.keyboard.press(key)
        expect(detail).to_contain_text(f"Selected: bucket {bucket} on")
    page.locator("#heat-map").tap(position={"x": 28 + 5 * 7 + 3, "y": 8})
    expect(detail).to_contain_text("Selected: bucket 10 on shard 0")
    page.evaluate("scrollTo(0, scrollY + document.querySelector('#heat-map').getBoundingClientRect().top - 600)")
    expect(detail).to_be_in_viewport(ratio=0.9)
    for text in ("4096", "-1", "1.5", "1e"):
        page.get_by_label("Bucket", exact=True).clear()
        expect(detail).not_to_contain_text("whole number")
        page.get_by_label("Bucket", exact=True).press_sequentially(text)
        expect(detail).to_have_text("A bucket is a whole number from 0 to 4095.")


def test_retired_shard_is_not_shown_as_down(localnet: Localnet, page: Page) -> None:
    overview = fetch_overview(localnet)
    overview["shards"][1].update(is_retired=True, height=9, validators=[], spare_fault_count=0, archived_height=None)
    page.route("**/v1/overview", lambda call: call.fulfill(json=overview))
    page.goto(localnet.url)
    expect(page.locator("#shards tr").last).to_contain_text("Retired")
    expect(page.locator("#summary")).to_contain_text("of 4In 1 shard")
    expect(page.get_by_role("alert")).not_to_contain_text(re.compile("[Ss]hards? (0, )?1"))


def test_one_spike_does_not_flatten_the_trends(localnet: Localnet, page: Page) -> None:
    overview = fetch_overview(localnet)
    overview["history_duration_ms"] = 600_000
    for shard, rates in zip(overview["shards"], [[800] * 50 + [90_000], [400] * 51], strict=True):
        shard["rate_history"] = rates
    page.route("**/v1/overview", lambda call: call.fulfill(json=overview))
    page.goto(localnet.url)
    expect(page.locator("#trend-summary")).to_contain_text("peak, 90,000 entries/s. Trends are drawn up to 1,000")
    expect(page.locator("polygon").last).to_have_attribute("points", re.compile("^0,1 0,0.6 "))
    expect(page.locator(".axis")).to_have_text("\N{MINUS SIGN}10 minnow")


def test_hidden_tab_violation_and_gateway_error_are_stated(localnet: Localnet, page: Page) -> None:
    status, alert = page.locator("#connection"), page.get_by_role("alert")
    page.goto(localnet.url)
    expect(status).to_have_text("◆ At risk")
    expect(alert).to_contain_text("Shards 0, 1 can take no further fault.")
    page.evaluate("Object.defineProperty(document, 'hidden', { value: true, configurable: true }) && null")
    expect(status).to_have_text("Paused")
    expect(alert).to_contain_text("The figures below are from")
    page.evaluate("delete document.hidden")

    overview = fetch_overview(localnet)
    overview["conservation"]["money"] = {"expected": "1000", "held": "990", "in_flight": "5", "is_conserved": False}
    page.route("**/v1/overview", lambda call: call.fulfill(json=overview))
    expect(alert.locator("div").first).to_have_text("Money is not conserved. Run mojave audit.")
    expect(page.locator("#summary")).to_contain_text("Money: NOT conserved995Expected 1,000")
    for response, text in [({"json": {"error": {"message": "scripted"}}}, "scripted"), ({"body": ""}, "status 503")]:
        page.route("**/v1/overview", lambda call, _, response=response: call.fulfill(status=503, **response))
        expect(alert).to_contain_text(f"{text}). Retrying.The figures below are from")
    page.unroute_all()
    expect(status).to_have_text("◆ At risk")


def test_dashboard_asks_for_the_token(localnet: Localnet, page: Page, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("MOJAVE_GATEWAY_TOKEN", "0123456789abcdef")
    with start_server("gateway", "--network", localnet.directory, "--listen", "127.0.0.1:0") as gateway:
        page.goto(gateway.url)
        for token, text in [("wrong", "does not accept this token"), ("0123456789abcdef", "Money: conserved")]:
            page.get_by_label("Gateway token").fill(token)
            page.keyboard.press("Enter")
            expect(page.locator("body")).to_contain_text(text)
        page.reload()
        expect(page.locator("#summary")).to_contain_text("Money: conserved")
        page.get_by_role("link", name="OpenAPI").click()
        expect(page.locator("body")).to_contain_text("/v1/batches")
