"""All balances at a past time, and the partitions and retention of a PostgreSQL index."""

import csv
import json
import time

import httpx
import pytest
from postgres import run_query
from support import list_feed, start_localnet, start_server, wait_until

import mojave_ledger as mojave


def get_supply(localnet):
    genesis = json.loads((localnet.directory / "genesis.json").read_text())
    return sum(account["balance"] for account in genesis["accounts"])


def test_balances_between_the_hops_of_transfers_add_up_to_the_supply(localnet):
    ledger, cursor = localnet.ledger, localnet.ledger.get_end_cursor()
    wallets = localnet.open_wallets(30, 7)
    accounts = {wallet.account for wallet in wallets}

    def list_credits():
        credits = [entry for entry in list_feed(ledger, cursor) if entry.kind == "credit" and entry.account in accounts]
        return len(credits) == len(wallets) and credits

    time_ms = max(credit.ledger_time_ms for credit in wait_until(list_credits)) - 1
    rows = list(ledger.list_balances(time_ms, page_size=7))
    assert sum(row.amount for row in rows) == get_supply(localnet)
    balances = {row.account: row.amount for row in rows if row.request_id is None}
    for account in [*accounts, localnet.treasury.account]:
        assert balances.get(account, 0) == ledger.get_past_balance(account, time_ms)
    lines = localnet.run_command("balances", "--at-ms", time_ms).stdout.splitlines()
    assert list(csv.reader(lines[1:])) == [[row.account, row.request_id or "", str(row.amount)] for row in rows]
    with pytest.raises(mojave.LedgerError, match="future"):
        next(ledger.list_balances(2**47))


@pytest.fixture
def new_localnet(tmp_path):
    """The short retention takes a snapshot per 216 ms of history, and the shared network's history has no bound."""
    with start_localnet(tmp_path / "net", "--shards", 2, "--byzantine", "lie", "--emulate-link", "20,0,0") as localnet:
        yield localnet


def test_retention_drops_partitions_and_keeps_the_balances(new_localnet, postgres):
    localnet = new_localnet
    wallets = localnet.open_wallets(30, 7)
    options = ["--network", localnet.directory, "--database", postgres.url, "--listen", "127.0.0.1:0"]
    entry_count = httpx.get(f"{localnet.url}/v1/index").json()["entry_count"]
    options += ["--partition-entry-count", max(entry_count // 5, 10)]

    def count_partitions():
        return int(run_query(postgres.url, "SELECT count(*) FROM pg_tables WHERE tablename ~ '^entries_[0-9]+$'"))

    with start_server("indexer", *options) as indexer, mojave.Ledger(indexer.url, localnet.ledger.network) as ledger:
        time_ms = time.time_ns() // 1_000_000
        expected = list(localnet.ledger.list_balances(time_ms))
        assert list(ledger.list_balances(time_ms)) == expected and count_partitions() >= 3
        sql = f"SELECT kind, balance FROM entries WHERE account = '\\x{wallets[0].account}' ORDER BY sequence"
        assert run_query(postgres.url, sql).split() == ["open|0", "credit|7"]
    with (
        start_server("indexer", *options, "--retention-days", 0.00002) as indexer,
        mojave.Ledger(indexer.url, localnet.ledger.network) as ledger,
    ):

        def is_pruned():
            # The retention follows ledger time, which only a new block advances.
            localnet.ledger.get_past_balance(wallets[0].account, time.time_ns() // 1_000_000)
            return run_query(postgres.url, "SELECT count(*) FROM entries") == "0" and count_partitions() == 1

        wait_until(is_pruned)
        assert list(ledger.list_balances(time.time_ns() // 1_000_000)) == expected
        with pytest.raises(mojave.LedgerError, match="retention"):
            ledger.get_past_balance(wallets[0].account, ledger.network.created_at_ms)
    # Without a retention the next entry stays. Its running balance continues from the deleted entries.
    with start_server("indexer", *options) as indexer, mojave.Ledger(indexer.url, localnet.ledger.network) as ledger:
        since_ms = httpx.get(f"{indexer.url}/v1/index").json()["retained_since_ms"]
        localnet.settle_operations(wallets[0], [mojave.Transfer(wallets[1].account, 2)])
        statement = ledger.list_statement(wallets[0].account, since_ms=since_ms, until_ms=time.time_ns() // 1_000_000)
        assert [entry.balance for entry in statement] == [5]
