"""`mojave indexer` on both databases, killed repeatedly while transfers settle and their buckets move."""

import collections
import dataclasses
import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest
from support import list_feed, start_server, wait_until

import mojave_ledger as mojave


@pytest.fixture
def sqlite_path(tmp_path):
    return tmp_path / "index.sqlite"


def count_entries(feed):
    return collections.Counter(repr(dataclasses.replace(entry, sequence=0)) for entry in feed)


@pytest.mark.parametrize("database_fixture", ["sqlite_path", "postgres_url"])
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
