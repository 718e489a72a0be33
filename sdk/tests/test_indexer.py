"""`mojave indexer` on both databases, killed repeatedly while transfers settle and their buckets move."""

import collections
import dataclasses
import itertools
import shutil
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx
import pytest
from postgres import Postgres, run_query
from support import EXECUTABLE, TEST_TIMEOUT_S, Localnet, list_feed, start_localnet, start_server, wait_until

import mojave_ledger as mojave


@pytest.fixture
def sqlite_path(tmp_path):
    return tmp_path / "index.sqlite"


@pytest.fixture
def postgres_url(postgres: Postgres) -> str:
    return postgres.url


@pytest.fixture
def pooler_url(postgres: Postgres) -> Iterator[str]:
    with postgres.start_pooler() as url:
        yield url
        sql = "SELECT current_setting('enable_seqscan'), current_setting('statement_timeout'), count(*)"
        assert {run_query(url, f"{sql} FROM pg_prepared_statements") for _ in range(6)} == {"on|0|0"}


def count_entries(feed):
    return collections.Counter(repr(dataclasses.replace(entry, sequence=0)) for entry in feed)


@pytest.mark.parametrize("database_fixture", ["sqlite_path", "postgres_url", "pooler_url"])
def test_killed_indexer_resumes_without_gaps_or_repeats(localnet, request, database_fixture):
    database = request.getfixturevalue(database_fixture)
    options = ["--network", localnet.directory, "--database", database, "--listen", "127.0.0.1:0"]
    wallets = localnet.open_wallets(6, 1_000_000)
    transfers = [mojave.Transfer(wallet.account, amount) for wallet in wallets for amount in range(1, 41)]
    accounts = [wallet.account for wallet in wallets]
    for index, sender in enumerate(wallets * 2):
        with start_server("indexer", *options) as indexer, ThreadPoolExecutor(1) as executor:
            move = executor.submit(localnet.run_command, "plan", "submit", *accounts[:4], "--to", index % 2)
            localnet.settle_operations(sender, transfers)
            indexer.kill()
            move.result()

    with (
        start_server("indexer", *options),
        start_server("gateway", *options) as gateway,
        mojave.Ledger(gateway.url, localnet.ledger.network.id) as ledger,
    ):
        # Each wallet has its opening, its funding, and a debit and a credit per transfer in each of two passes.
        expected_count = 2 + 4 * len(transfers)
        for wallet in wallets:
            wait_until(lambda w=wallet: len(list(ledger.list_statement(w.account, page_size=1000))) >= expected_count)
            statement = list(ledger.list_statement(wallet.account, page_size=77))[::-1]
            assert len(statement) == expected_count
            running_balances = list(itertools.accumulate(entry.balance_change for entry in statement))
            assert running_balances == [entry.balance for entry in statement]
            assert running_balances[-1] == ledger.get_account(wallet.account).balance
        wait_until(lambda: count_entries(list_feed(ledger)) == count_entries(list_feed(localnet.ledger)))

        feed = list_feed(ledger)
        assert [entry.sequence for entry in feed] == list(range(len(feed)))
        assert {entry.shard for entry in feed if entry.account == wallets[0].account} == {0, 1}
        debited = set()
        for entry in feed:
            if entry.kind == "transfer":
                debited.add(entry.request_id)
            assert entry.kind != "credit" or entry.request_id in debited
        with pytest.raises(mojave.LedgerError, match="foreign_cursor"):
            ledger.read_changes(localnet.ledger.get_end_cursor())


def test_indexer_stops_after_all_validators_are_restored(tmp_path: Path, sqlite_path: Path) -> None:
    directory, backup = tmp_path / "network", tmp_path / "backup"
    options = ["--database", sqlite_path, "--listen", "127.0.0.1:0"]
    with start_localnet(directory, "--shards", 1, "--no-indexer") as localnet:
        [wallet] = localnet.open_wallets(1, 100)
    shutil.copytree(directory, backup)
    with (
        start_localnet(directory, "--shards", 1, "--no-indexer") as localnet,
        start_server("indexer", "--network", directory, *options) as indexer,
        mojave.Ledger(indexer.url, localnet.ledger.network) as ledger,
    ):
        localnet.settle_operations(localnet.treasury, [mojave.Transfer(wallet.account, 1)])
        wait_until(lambda: [entry.balance for entry in ledger.list_statement(wallet.account)] == [101, 100, 0])

    with start_localnet(backup, "--shards", 1, "--no-indexer") as localnet:
        for transfer_count in (0, 5):
            for _ in range(transfer_count):
                localnet.settle_operations(localnet.treasury, [mojave.Transfer(wallet.account, 7)])
            result = localnet.run_command("indexer", *options, check=False)
            assert (result.returncode, "broken chain" in result.stderr) == (1, True), result.stderr
        with (
            start_server("gateway", "--network", backup, *options) as gateway,
            mojave.Ledger(gateway.url, localnet.ledger.network) as ledger,
            pytest.raises(mojave.LedgerError, match="broken_chain"),
        ):
            next(ledger.list_statement(wallet.account))


def test_outage_of_one_shard_withholds_only_the_history_that_depends_on_it(tmp_path: Path, sqlite_path: Path) -> None:
    options = ["--network", tmp_path / "network", "--database", sqlite_path, "--listen", "127.0.0.1:0"]
    with (
        start_localnet(tmp_path / "network", "--shards", 2, "--no-indexer") as localnet,
        start_server("indexer", *options, "--max-index-lag-s", 1) as indexer,
    ):
        accounts = {entry.shard: entry.account for entry in wait_for_credits(localnet, indexer.url)}

        def list_statuses() -> list[int]:
            paths = [f"accounts/{accounts[shard]}/statement" for shard in (0, 1)]
            return [httpx.get(f"{indexer.url}/v1/{path}", timeout=TEST_TIMEOUT_S).status_code for path in paths]

        with localnet.pause_validators("1-0", "1-1"):
            wait_until(lambda: list_statuses() == [200, 503])
        wait_until(lambda: list_statuses() == [200, 200])


def wait_for_credits(localnet: Localnet, indexer_url: str) -> list[mojave.Entry]:
    """Opens enough wallets for both shards to own one, and returns the entries that fund them."""
    wallet_count = len(localnet.open_wallets(40, 1))
    with mojave.Ledger(indexer_url, localnet.ledger.network) as ledger:
        wait_until(lambda: sum(entry.kind == "credit" for entry in list_feed(ledger)) == wallet_count)
        return [entry for entry in list_feed(ledger) if entry.kind == "credit"]


def test_indexer_exits_with_74_on_a_full_disk(localnet: Localnet, tmp_path: Path) -> None:
    localnet.open_wallets(400, 1)
    options = ["--network", localnet.directory, "--database", tmp_path / "index.sqlite", "--listen", "127.0.0.1:0"]
    # The limits, in units of 512 bytes, fail the start and a later commit.
    for limit in (8, 560):
        command = ["sh", "-c", f'trap "" XFSZ; ulimit -f {limit}; exec "$@"', "sh", EXECUTABLE, "indexer", *options]
        result = subprocess.run(command, capture_output=True, text=True, timeout=TEST_TIMEOUT_S)
        assert result.returncode == 74, result.stderr


def test_adjacent_periods_up_to_the_present_have_every_payment(localnet: Localnet) -> None:
    [wallet], ledger, since_ms = localnet.open_wallets(1, 100), localnet.ledger, 0
    for balance in range(100, 600, 100):
        until_ms = time.time_ns() // 1_000_000
        entries = ledger.list_statement(wallet.account, since_ms=since_ms, until_ms=until_ms)
        assert [(entry.counterparty, entry.amount) for entry in entries if entry.balance_change] == [
            (localnet.treasury.account, 100)
        ]
        assert ledger.get_past_balance(wallet.account, until_ms) == balance
        localnet.settle_operations(localnet.treasury, [mojave.Transfer(wallet.account, 100)])
        since_ms = until_ms + 1
