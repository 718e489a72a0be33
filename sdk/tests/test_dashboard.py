"""The dashboard in headless Chromium."""

import json
import re
import shutil

import pytest
from playwright.sync_api import expect, sync_playwright
from support import TEST_TIMEOUT_S, start_server

import mojave_ledger as mojave

expect.set_options(timeout=TEST_TIMEOUT_S * 1000)


@pytest.fixture
def page():
    executable = shutil.which("chromium") or shutil.which("chromium-browser") or shutil.which("google-chrome")
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=executable, args=["--disable-quic"]).new_page()
        errors = []
        page.on("pageerror", errors.append)
        yield page
        assert errors == []


def test_dashboard_shows_load_verdicts_liars_and_conservation(localnet, page):
    urls, console_messages = [], []
    page.on("request", lambda request: urls.append(request.url))
    page.on("console", lambda message: console_messages.append(message.text))
    [wallet] = localnet.open_wallets(1, 1_000_000)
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
    for shard in (0, 1):
        expect(page.locator("#validator-problems")).to_contain_text(f"Validator {shard}-0 is misbehaving")
    page.locator("#heat-map").hover(position={"x": 100, "y": 10})
    expect(page.locator("#bucket-detail")).to_contain_text(re.compile(r"Selected: bucket \d+ on shard 0"))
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
    expect(page.locator("#connection")).to_contain_text("The gateway does not answer")
