"""The indexer and the gateway on a PostgreSQL that hangs, or that requires TLS."""

import contextlib
from typing import Any

import httpx
import pytest
from postgres import Postgres
from support import TEST_TIMEOUT_S, Localnet, pause_processes, start_server, wait_until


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
        with postgres.lock_tables(lock_mode) if lock_mode else pause_processes(postgres.list_processes()):
            [wallet] = localnet.open_wallets(1, 1)
            wait_until(lambda: message in str(get_statement_result(gateway, wallet.account)))
            with contextlib.suppress(httpx.TimeoutException):
                httpx.get(f"{indexer.url}/v1/index", timeout=0.2)
            indexer.terminate()
            # An indexer that waits for the database ends with its timeout, and status 1.
            assert indexer.wait(TEST_TIMEOUT_S) == 0
        with start_server("indexer", *options):
            wait_until(lambda: get_statement_result(gateway, wallet.account) == 2)


def test_tls_parameters_of_libpq_are_applied(localnet: Localnet, postgres: Postgres) -> None:
    def connect_indexer(host: str, parameters: str) -> str:
        """Returns the error, or an empty string."""
        url = f"postgresql://mojave:hunter2@{host}:{postgres.port}/postgres?{parameters}"
        result = localnet.run_command("indexer", "--database", url, "--listen", "no-port", check=False)
        assert "hunter2" not in result.stderr
        return "" if "cannot listen on no-port" in result.stderr else result.stderr

    def restart_server(name: str) -> None:
        files = f"-c ssl_cert_file=../{name}.crt -c ssl_key_file=../{name}.key -c ssl_ca_file=../root.crt"
        postgres.control_server("restart", f"-c ssl=on {files}")

    for name, issuer in [("root", None), ("other", None), ("server", "root"), ("mojave", "root")]:
        postgres.create_certificate(name, issuer)
    directory = postgres.directory
    root, other = (f"sslrootcert={directory}/{name}.crt" for name in ("root", "other"))
    assert "does not support TLS" in connect_indexer("localhost", f"sslmode=verify-full&{root}")
    restart_server("server")
    assert connect_indexer("localhost", f"sslmode=verify-full&application_name=x&{root}") == ""
    assert connect_indexer("127.0.0.1", f"sslmode=verify-ca&{root}") == ""
    assert "not valid for name" in connect_indexer("127.0.0.1", f"sslmode=verify-full&{root}")
    assert "UnknownIssuer" in connect_indexer("localhost", f"sslmode=verify-ca&{other}")
    assert "UnknownIssuer" in connect_indexer("localhost", "sslmode=verify-full&sslrootcert=system")
    assert "cannot use sslrootcert=" in connect_indexer("localhost", f"{root}.missing")

    (directory / "data/pg_hba.conf").write_text("hostssl all all 127.0.0.1/32 cert\n")
    restart_server("other")
    assert "client certificate" in connect_indexer("localhost", other)
    assert connect_indexer("localhost", f"{other}&sslcert={directory}/mojave.crt&sslkey={directory}/mojave.key") == ""
