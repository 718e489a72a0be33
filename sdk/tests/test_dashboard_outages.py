"""The dashboard in headless Chromium, while processes of a real network stop and recover."""

import json
import os
import re
import signal
import time
from pathlib import Path

import httpx
from playwright.sync_api import Page, expect
from support import TEST_TIMEOUT_S, Localnet, pause_processes, start_localnet, start_server, wait_until

import mojave_ledger as mojave


def fetch_shards(localnet: Localnet) -> list[dict]:
    return httpx.get(f"{localnet.url}/v1/overview", timeout=TEST_TIMEOUT_S).json()["shards"]


def fetch_rate_history(url: str) -> list[int]:
    return httpx.get(f"{url}/v1/overview", timeout=TEST_TIMEOUT_S).json()["shards"][0]["rate_history"]


def count_ready_validators(localnet: Localnet) -> int:
    output = localnet.run_command("status", "--json", check=False).stdout
    return json.loads(output)["shards"][0]["ready_count"] if output else 0


def send_transfers(localnet: Localnet, count: int) -> None:
    localnet.settle_operations(localnet.treasury, [mojave.Transfer(localnet.treasury.account, 1)] * count)


def test_dead_archiver_and_long_outage_are_shown_until_they_end(page: Page, tmp_path: Path) -> None:
    status, alert, summary = page.locator("#connection"), page.get_by_role("alert"), page.locator("#summary")
    page.set_viewport_size({"width": 390, "height": 600})
    with start_localnet(tmp_path / "network", "--shards", 1) as localnet:
        send_transfers(localnet, 1)
        localnet.wait_for_first_archived_blocks()
        page.goto(localnet.url)
        expect(summary).to_contain_text("ArchiveCurrent0 blocks to store")
        version = httpx.get(f"{localnet.url}/v1/overview").json()["control"]["protocol_version"]
        expect(summary).to_contain_text(f"Protocol{version}All validators support {version}")
        with pause_processes(localnet.find_processes("\0archiver\0")):
            send_transfers(localnet, 1)
            with localnet.pause_validators("0-0", "0-1"):
                expect(alert).to_contain_text("Shard 0 has no quorum: 2 of 4 validators answer")
                expect(alert).to_contain_text("Validators 0-0, 0-1 are unreachable.")
                expect(summary).to_contain_text("Healthy validators2 of 4")
                page.evaluate("scrollTo(0, document.body.scrollHeight)")
                expect(alert).to_be_in_viewport()
                # By then, the retries of a read that began with the outage are many seconds apart.
                expect(alert).to_contain_text("The archive lacks blocks of shard 0")
            samples_without_quorum = 0
            while (shard := fetch_shards(localnet)[0])["height"] is None:
                samples_without_quorum += all(validator["is_ready"] for validator in shard["validators"])
                assert "4 are ready" not in alert.inner_text()
                time.sleep(1)
            assert samples_without_quorum <= 5
            expect(status).to_have_text("◆ At risk")
            expect(summary).to_contain_text(" s behind")
        expect(status).to_have_text("● Live")
        expect(summary).to_contain_text("ArchiveCurrent")


def test_recovered_validators_are_healthy_and_their_replay_is_no_load(page: Page, tmp_path: Path) -> None:
    with start_localnet(tmp_path / "network", "--shards", 1, "--no-indexer") as localnet:
        page.goto(localnet.url)
        with localnet.pause_validators("0-3"):
            expect(page.get_by_role("alert")).to_contain_text("Validator 0-3 is unreachable.")
            expect(page.get_by_role("alert")).to_contain_text("Shard 0 can take no further fault")
            for _ in range(100):
                send_transfers(localnet, 50)
        expect(page.locator("#summary")).to_contain_text("Healthy validators4 of 4")
        expect(page.locator("#connection")).to_have_text("● Live")

        with start_server("gateway", "--network", localnet.directory, "--listen", "127.0.0.1:0") as gateway:
            page.goto(gateway.url)
            expect(page.locator("#summary")).to_contain_text("Entries/s0")
            old_processes = localnet.find_processes("\0validator\0")
            for process_id in old_processes:
                os.kill(process_id, signal.SIGKILL)
            wait_until(lambda: len({*localnet.find_processes("\0validator\0")} - {*old_processes}) == 4)
            # A transfer that is sent during the recovery may be resent, and each resend is a further new entry.
            wait_until(lambda: count_ready_validators(localnet) == 4)
            # Until then there is no new entry, so any rate would come from the replay.
            sample_count = len(fetch_rate_history(gateway.url))
            wait_until(lambda: len(fetch_rate_history(gateway.url)) not in range(sample_count, sample_count + 3))
            assert max(fetch_rate_history(gateway.url)) == 0
            send_transfers(localnet, 1)
            wait_until(lambda: fetch_shards(localnet)[0]["block_age_ms"] > 3000)
            expect(page.locator("#connection")).to_have_text("● Live")
            # The transfer has 2 entries, and each validator may order a resend. The replayed log has 10,000.
            assert max(fetch_rate_history(gateway.url)) <= 2 + 4


def test_stopped_liar_is_shown_as_stopped(localnet: Localnet, page: Page) -> None:
    problems = page.locator("#validator-problems")
    localnet.open_wallets(30, 1)
    page.goto(localnet.url)
    expect(problems).to_contain_text("Validator 1-0 is misbehaving")
    with localnet.pause_validators("1-0"):
        expect(problems).to_contain_text("Validator 1-0 is unreachable, and sent false messages before")


def test_aborted_move_names_its_bucket_and_old_errors_are_not_quoted(page: Page, tmp_path: Path) -> None:
    rows, alert = page.locator("#verdicts tr"), page.get_by_role("alert")
    with start_localnet(tmp_path / "network", "--shards", 3, "--no-indexer") as localnet:
        page.goto(localnet.url)
        expect(page.locator("#connection")).to_have_text("● Live")
        [old_process] = localnet.find_processes("/2-3/")
        os.kill(old_process, signal.SIGKILL)
        localnet.run_command("plan", "submit", 0, "--to", 2)
        with localnet.pause_validators("1-0", "1-1", "1-2", "1-3"):
            localnet.run_command("plan", "submit", 3, "--to", 1, "--timeout", 2, check=False)
            expect(rows.first).to_contain_text("Move bucket 3 from shard 0 to 1Moving")
            expect(alert).to_contain_text("Shard 1 has no quorum: 0 of 4")
            assert "validator 2-3" not in alert.inner_text()
            localnet.run_command("plan", "abort", 1)

        with start_server("gateway", "--network", localnet.directory, "--listen", "127.0.0.1:0") as new_gateway:
            for url in (localnet.url, new_gateway.url):
                page.goto(url)
                expect(rows).to_contain_text(
                    [
                        "Abort move 1, of bucket 3 from shard 0 to 1Move aborted",
                        "Move bucket 3 from shard 0 to 1Aborted",
                        "Move bucket 0 from shard 0 to 2Finished",
                    ]
                )
                expect(rows.locator(".good")).to_have_count(1)


def test_new_gateway_knows_the_age_of_a_stale_archive(page: Page, tmp_path: Path) -> None:
    with start_localnet(tmp_path / "network", "--shards", 1, "--no-indexer") as localnet:
        send_transfers(localnet, 1)
        localnet.wait_for_first_archived_blocks()
        with pause_processes(localnet.find_processes("\0archiver\0")):
            send_transfers(localnet, 1)
            wait_until(lambda: (fetch_shards(localnet)[0]["archive_lag_ms"] or 0) > 32_000)
            # The newest block is then young, and says nothing about the oldest one that the archive lacks.
            send_transfers(localnet, 1)
            with start_server("gateway", "--network", localnet.directory, "--listen", "127.0.0.1:0") as gateway:
                page.goto(gateway.url)
                states = set()

                def has_exact_lag() -> bool:
                    states.add(page.locator("#connection").inner_text())
                    return bool(re.search(r"Archive\s*\d+ \w+ behind", page.locator("#summary").inner_text()))

                wait_until(has_exact_lag)
                assert "● Live" not in states
                expect(page.get_by_role("alert")).to_contain_text("The archive lacks blocks of shard 0")


def test_banner_counts_the_requests_that_an_outage_refuses(page: Page, tmp_path: Path) -> None:
    alert = page.get_by_role("alert")
    with start_localnet(tmp_path / "network", "--shards", 1, "--no-indexer") as localnet:
        request = localnet.ledger.sign(localnet.treasury, mojave.Transfer(localnet.treasury.account, 1))
        page.goto(localnet.url)
        with localnet.pause_validators("0-0", "0-1"):
            expect(alert).to_contain_text("Requests on its accounts time out or are refused")

            def shows_refusals() -> bool:
                body = {"requests": [request.data.hex()] * 3, "timeout_ms": 500}
                httpx.post(f"{localnet.url}/v1/batches", json=body, timeout=TEST_TIMEOUT_S)
                return bool(re.search(r"Of (\S+) requests .* refused \1 \(.*stopped_shard", alert.inner_text()))

            wait_until(shows_refusals)
