"""The indexer and the gateway on a PostgreSQL that is down, slow or hanging, or that release 0.1.0 wrote."""

import contextlib
import json
import re
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from unittest.mock import ANY

import httpx
import pytest
from postgres import Postgres, run_query
from support import EXECUTABLE, TEST_TIMEOUT_S, Localnet, pause_processes, start_server, wait_until

import mojave_ledger as mojave


def get_statement_result(server: Any, account: str) -> int | str:
    """Returns the number of entries, or the error's message."""
    url = f"{server.url}/v1/accounts/{account}/statement?timeout_ms=100000"
    document = httpx.get(url, timeout=TEST_TIMEOUT_S).json()
    return document["error"]["message"] if "error" in document else len(document["items"])


@pytest.mark.parametrize(
    ("lock_mode", "message"),
    [(None, "database is unavailable"), ("ACCESS EXCLUSIVE", "database is unavailable"), ("EXCLUSIVE", "behind")],
)
def test_paused_or_locked_database_gives_errors_and_does_not_delay_a_stop(
    localnet: Localnet, postgres: Postgres, lock_mode: str | None, message: str
) -> None:
    options = ["--network", localnet.directory, "--database", postgres.url, "--listen", "127.0.0.1:0"]
    with (
        start_server("indexer", *options) as indexer,
        start_server("gateway", *options, "--max-index-lag-s", 2) as gateway,
    ):
        [wallet] = localnet.open_wallets(1, 1)
        wait_until(lambda: get_statement_result(gateway, wallet.account) == 2)
        lock = f"LOCK progress, entries IN {lock_mode} MODE"
        with postgres.hold_transaction(lock) if lock_mode else pause_processes(postgres.list_processes()):
            [wallet] = localnet.open_wallets(1, 1)
            wait_until(lambda: message in str(get_statement_result(gateway, wallet.account)))
            with contextlib.suppress(httpx.TimeoutException):
                httpx.get(f"{indexer.url}/v1/index", timeout=0.2)
            indexer.terminate()
            # An indexer that waits for the database ends with its timeout, and status 1.
            assert indexer.wait(TEST_TIMEOUT_S) == 0
        with start_server("indexer", *options):
            wait_until(lambda: get_statement_result(gateway, wallet.account) == 2)


def test_database_of_0_1_0_survives_a_kill_during_its_migration(postgres: Postgres, tmp_path: Path) -> None:
    fixture = Path(__file__).parents[2] / "crates/indexer/tests/v1"
    script = (fixture / "index.sql").read_text().replace("INTEGER", "BIGINT").replace("BLOB", "BYTEA")
    run_query(postgres.url, re.sub(r"X('\w+')", r"decode(\1, 'hex')", script))
    feed, genesis = (json.loads((fixture / name).read_text()) for name in ("feed.json", "genesis.json"))
    options = ["--network", tmp_path, "--database", postgres.url, "--listen", "127.0.0.1:0"]
    with socket.create_server(("127.0.0.1", 0)) as silent_validator:
        for committee in genesis["committees"]:
            for validator in committee["validators"]:
                validator["address"] = f"127.0.0.1:{silent_validator.getsockname()[1]}"
        (tmp_path / "genesis.json").write_text(json.dumps(genesis))
        # The row lock stops the migration after it has created its tables.
        with (
            postgres.hold_transaction("DO 'BEGIN PERFORM FROM progress FOR UPDATE; END'"),
            subprocess.Popen([EXECUTABLE, "indexer", *options]) as indexer,
        ):
            try:
                sql = "SELECT query FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
                wait_until(lambda: run_query(postgres.url, sql).startswith("UPDATE progress"))
            finally:
                indexer.kill()

        with start_server("gateway", *options) as gateway:

            def list_changes(**query: Any) -> list[dict[str, Any]]:
                return httpx.get(f"{gateway.url}/v1/changes", params=query, timeout=TEST_TIMEOUT_S).json()["items"]

            assert list_changes(limit=6) == [{**entry, "event": ANY, "amount": ANY} for entry in feed["items"]]
            with start_server("indexer", *options):
                wait_until(lambda: run_query(postgres.url, "SELECT count(*) FROM returns") == "1")
                entries = list_changes(cursor=feed["next_cursor"])
            assert [entry["sequence"] for entry in entries] == list(range(6, 13))
            assert [entry["kind"] for entry in entries if entry["event"]] == ["purchase", "order", "return"]


def test_listings_are_cheapest_first_and_follow_a_resale(localnet: Localnet, postgres: Postgres) -> None:
    issuer, seller, buyer = localnet.open_wallets(3, 1000)
    event, terms = mojave.EventId(issuer.account, 1), mojave.TicketTerms(10, 0, 100)
    steps: list[tuple[mojave.Signer, mojave.Operation]] = [
        (issuer, mojave.IssueTickets(1, mojave.SeatRange(0, 4, terms))),
        (seller, mojave.Purchase(issuer.account, event, mojave.AnySeats(4), 40)),
        *((seller, mojave.ListTicket(mojave.TicketId(event, seat), 90 - seat)) for seat in range(4)),
        (buyer, mojave.Purchase(seller.account, event, mojave.NamedSeats([2]), 88)),
    ]
    options = ["--network", localnet.directory, "--database", postgres.url, "--listen", "127.0.0.1:0"]
    with start_server("indexer", *options) as indexer, mojave.Ledger(indexer.url, localnet.ledger.network) as ledger:
        for signer, operation in steps:
            ledger.submit(ledger.sign(signer, operation))
        wait_until(lambda: mojave.Holding(2, buyer.account, "held", 10, 88) in ledger.list_holdings(event, page_size=1))
        listings = list(ledger.list_listings(event, page_size=1))
        [resale] = [entry for entry in ledger.list_statement(seller.account) if entry.sale]
        assert resale.sale and resale.sale.gross == 88
        assert ledger.get_past_balance(seller.account, resale.ledger_time_ms - 1) == 960
        assert ledger.read_changes(about=event).items[0].kind == "issue_tickets"
    assert listings == [mojave.Listing(seat, seller.account, 90 - seat) for seat in (3, 1, 0)]


def list_server_options(localnet: Localnet, url: str) -> list[object]:
    return ["--network", localnet.directory, "--database", url, "--listen", "127.0.0.1:0"]


def test_role_that_cannot_read_sale_amounts_gets_an_error(localnet: Localnet, postgres: Postgres) -> None:
    issuer, buyer = localnet.open_wallets(2, 1000)
    event, seats = mojave.EventId(issuer.account, 1), mojave.SeatRange(0, 1, mojave.TicketTerms(10, 0, 100))
    localnet.settle_operations(issuer, [mojave.IssueTickets(1, seats)])
    localnet.settle_operations(buyer, [mojave.Purchase(issuer.account, event, mojave.AnySeats(1), 10)])
    arguments = ["statement", issuer.account, "--database", postgres.url.replace("mojave@", "reader@")]
    with start_server("indexer", *list_server_options(localnet, postgres.url)) as indexer:
        wait_until(lambda: get_statement_result(indexer, buyer.account) == 4)
        tables = "progress, entries, posting_pages, feed_digests, returns"
        run_query(postgres.url, f"CREATE ROLE reader LOGIN; GRANT SELECT ON {tables} TO reader")
        result = localnet.run_command(*arguments, check=False)
        assert result.returncode != 0 and "permission denied for table entry_facts" in result.stderr
        run_query(postgres.url, "GRANT SELECT ON ALL TABLES IN SCHEMA public TO reader")
        [sale] = [row.split(",") for row in localnet.run_command(*arguments).stdout.split() if ",order," in row]
        assert sale[8] == "10"


def test_commit_may_take_longer_than_the_timeout(localnet: Localnet, postgres: Postgres) -> None:
    options = list_server_options(localnet, postgres.url)
    with start_server("indexer", *options):
        pass
    wallets = localnet.open_wallets(400, 1)
    # The next 700 entries take 35 s, as on a slow link.
    first_sequence = int(run_query(postgres.url, "SELECT count(*) FROM entries"))
    run_query(
        postgres.url,
        "CREATE FUNCTION delay_row() RETURNS trigger LANGUAGE plpgsql AS "
        "'BEGIN PERFORM pg_sleep(0.05); RETURN new; END'; CREATE TRIGGER delay BEFORE INSERT ON entries "
        f"FOR EACH ROW WHEN (new.sequence < {first_sequence + 700}) EXECUTE FUNCTION delay_row()",
    )
    assert run_query(postgres.url, "SELECT count(*) FROM pg_trigger WHERE tgname = 'delay'") == "1"
    with start_server("indexer", *options) as indexer:
        sql = f"SELECT count(*) FROM entries WHERE account = decode('{wallets[-1].account}', 'hex')"
        wait_until(lambda: indexer.poll() is not None or run_query(postgres.url, sql) == "2")
        assert indexer.poll() is None


def test_gateway_starts_without_its_database(localnet: Localnet, postgres: Postgres) -> None:
    options = list_server_options(localnet, postgres.url)
    [wallet] = localnet.open_wallets(1, 1)
    postgres.control_server("stop")
    with contextlib.ExitStack() as servers:
        try:
            gateway = servers.enter_context(start_server("gateway", *options))
        finally:
            postgres.control_server("start")
        wait_until(lambda: httpx.get(f"{gateway.url}/ready", timeout=TEST_TIMEOUT_S).status_code == 200)
        assert get_statement_result(gateway, wallet.account) == "the index database is unavailable"
        servers.enter_context(start_server("indexer", *options))
        wait_until(lambda: get_statement_result(gateway, wallet.account) == 2)


def test_reads_that_wait_for_a_connection_are_unavailable_too(localnet: Localnet, postgres: Postgres) -> None:
    options = list_server_options(localnet, postgres.url)
    with start_server("indexer", *options):
        pass
    # With 16 connections and 5 s for each read, the last reads would wait for 40 s.
    read_count = 128
    with (
        start_server("gateway", *options) as gateway,
        httpx.Client(timeout=TEST_TIMEOUT_S, limits=httpx.Limits(max_connections=read_count)) as client,
        postgres.hold_transaction("LOCK progress"),
        ThreadPoolExecutor(read_count) as pool,
    ):
        responses = pool.map(client.get, [f"{gateway.url}/v1/index?timeout_ms=25000"] * read_count)
        assert {response.json()["error"]["code"] for response in responses} == {"unavailable"}


@pytest.mark.parametrize("uses_pooler", [False, True])
def test_second_indexer_is_refused_at_its_start(localnet: Localnet, postgres: Postgres, uses_pooler: bool) -> None:
    with postgres.start_pooler() if uses_pooler else contextlib.nullcontext(postgres.url) as url:
        with start_server("indexer", *list_server_options(localnet, url)) as indexer:
            result = localnet.run_command("indexer", "--database", url, "--listen", "no-port", check=False)
            assert "another indexer writes to this database" in result.stderr
            [wallet] = localnet.open_wallets(1, 1)
            wait_until(lambda: get_statement_result(indexer, wallet.account) == 2)
            indexer.kill()
        with start_server("indexer", *list_server_options(localnet, url)) as indexer:
            wait_until(lambda: get_statement_result(indexer, wallet.account) == 2)


def test_indexer_takes_its_lock_again_after_losing_it(localnet: Localnet, postgres: Postgres) -> None:
    holders = "FROM pg_locks WHERE locktype = 'advisory' AND granted AND objsubid = 2"
    with start_server("indexer", *list_server_options(localnet, postgres.url)) as indexer:
        # The server ends the session of a paused indexer in the same way.
        first_holder = run_query(postgres.url, f"SELECT pid {holders}")
        assert run_query(postgres.url, f"SELECT pg_terminate_backend(pid) {holders}") == "t"
        wait_until(lambda: run_query(postgres.url, f"SELECT pid {holders}") not in ("", first_holder))
        result = localnet.run_command("indexer", "--database", postgres.url, "--listen", "no-port", check=False)
        assert "another indexer writes to this database" in result.stderr and indexer.poll() is None


def test_abandoned_query_sends_no_further_statement(localnet: Localnet, postgres: Postgres) -> None:
    [wallet] = localnet.open_wallets(1, 1)
    options = list_server_options(localnet, f"{postgres.url}?connect_timeout=1000")
    with start_server("indexer", *options) as indexer:
        wait_until(lambda: get_statement_result(indexer, wallet.account) == 2)
    with start_server("gateway", *options) as gateway, postgres.hold_transaction("LOCK posting_pages"):
        with postgres.hold_transaction("LOCK progress"):
            url = f"{gateway.url}/v1/accounts/{wallet.account}/statement?timeout_ms=1000"
            assert httpx.get(url, timeout=TEST_TIMEOUT_S).json()["error"]["code"] == "timeout"
        sql = "SELECT count(*) FROM pg_stat_activity WHERE state <> 'idle' AND query ~ '^SELECT (revision|run),'"
        wait_until(lambda: run_query(postgres.url, sql) == "0")


def test_period_takes_few_statements(localnet: Localnet, postgres: Postgres) -> None:
    [wallet] = localnet.open_wallets(1, 1)
    for _ in range(10):
        localnet.settle_operations(wallet, [mojave.Transfer(wallet.account, 1)] * 500)
    options = list_server_options(localnet, postgres.url)
    with start_server("indexer", *options) as indexer, mojave.Ledger(indexer.url, localnet.ledger.network) as ledger:
        sql = f"SELECT count(*) FROM entries WHERE account = decode('{wallet.account}', 'hex')"
        wait_until(lambda: run_query(postgres.url, sql) == "10002")
        wait_until(lambda: get_statement_result(indexer, wallet.account) == 100)
        times_ms = [entry.ledger_time_ms for entry in ledger.list_statement(wallet.account, page_size=1000)]
        assert ledger.get_past_balance(wallet.account, times_ms[0]) == 1
    run_query(postgres.url, "ALTER ROLE mojave SET log_statement = 'all'")
    query: dict[str, Any] = {"since_ms": times_ms[-1], "until_ms": times_ms[-1500], "timeout_ms": 100000}
    with start_server("gateway", *options, "--max-index-lag-s", 1000) as gateway:

        def count_statements(**page_query: Any) -> tuple[int, str]:
            first_count = (postgres.directory / "log").read_text().count("LOG:")
            url = f"{gateway.url}/v1/accounts/{wallet.account}/statement"
            page = httpx.get(url, params=query | page_query, timeout=TEST_TIMEOUT_S).json()
            assert len(page["items"]) == 100
            return (postgres.directory / "log").read_text().count("LOG:") - first_count, page["next_cursor"]

        first_count, cursor = count_statements()
        later_count, _ = count_statements(cursor=cursor)
    assert first_count <= 25 and later_count <= 12


def test_closed_idle_connections_are_opened_again(localnet: Localnet, postgres: Postgres) -> None:
    [wallet] = localnet.open_wallets(1, 1)
    with start_server("indexer", *list_server_options(localnet, postgres.url)) as indexer:
        wait_until(lambda: get_statement_result(indexer, wallet.account) == 2)
        run_query(postgres.url, "ALTER SYSTEM SET idle_session_timeout = '2s'")
        run_query(postgres.url, "SELECT pg_reload_conf()")
        for entry_count in (4, 6):
            localnet.settle_operations(wallet, [mojave.Transfer(wallet.account, 1)])
            wait_until(lambda count=entry_count: get_statement_result(indexer, wallet.account) == count)
            sql = "SELECT count(*) FROM pg_stat_activity WHERE state = 'idle'"
            wait_until(lambda sql=sql: run_query(postgres.url, sql) == "0")
            assert get_statement_result(indexer, wallet.account) == entry_count


def test_tables_of_an_application_are_not_used(localnet: Localnet, postgres: Postgres) -> None:
    [wallet] = localnet.open_wallets(1, 1)
    run_query(postgres.url, "CREATE TABLE tickets AS SELECT 1 AS id; CREATE SCHEMA ledger")
    result = localnet.run_command("indexer", "--database", postgres.url, "--listen", "no-port", check=False)
    assert '"tickets" already exists' in result.stderr and "search_path" in result.stderr
    url = postgres.url + ("&" if "?" in postgres.url else "?") + "options=-csearch_path%3Dledger,public"
    with start_server("indexer", *list_server_options(localnet, url)) as indexer:
        wait_until(lambda: get_statement_result(indexer, wallet.account) == 2)
    assert run_query(postgres.url, "SELECT count(*) FROM pg_tables WHERE schemaname = 'public'") == "1"
    # An index in a later schema of the search path is another one's.
    run_query(postgres.url, "CREATE SCHEMA staging")
    with start_server("indexer", *list_server_options(localnet, url.replace("%3D", "%3Dstaging,"))):
        assert run_query(postgres.url, "SELECT count(*) FROM staging.progress WHERE id = 0") == "1"
