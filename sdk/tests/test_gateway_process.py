"""`mojave gateway` as an operator runs it."""

import contextlib
import os
import socket
import subprocess
from pathlib import Path

import httpx
import pytest
from support import Localnet, pause_processes, start_server, wait_until

import mojave_ledger as mojave

TYPESCRIPT_PROGRAM = """
import { Ledger } from "mojave-ledger";
const ledger = await Ledger.connect(process.argv[1], process.argv[2]);
console.log((await ledger.getAccount(ledger.network.registrar)).id);
"""


def test_both_sdks_pass_a_token_until_it_is_removed_from_the_file(localnet: Localnet, tmp_path: Path) -> None:
    network, token, path = localnet.ledger.network, os.urandom(16).hex(), tmp_path / "tokens"
    path.write_text("# none yet\n")
    options = ["--listen", "127.0.0.1:0", "--token-file", path]
    assert "has no token" in localnet.run_command("gateway", *options, check=False).stderr
    path.write_text(token)
    with start_server("gateway", "--network", localnet.directory, *options) as gateway:
        with pytest.raises(mojave.LedgerError, match="unauthorized: .*MOJAVE_GATEWAY_TOKEN"):
            mojave.Ledger(gateway.url, network)
        with mojave.Ledger(gateway.url, network, token=token) as ledger:
            assert ledger.get_account(network.registrar).id == network.registrar
        output = subprocess.check_output(
            ["node", "--input-type=module", "--eval", TYPESCRIPT_PROGRAM, gateway.url, network.id],
            cwd=Path(__file__).parents[1] / "typescript",
            env={**os.environ, "MOJAVE_GATEWAY_TOKEN": token},
        )
        assert output.decode().strip() == network.registrar
        path.unlink()
        wait_until(lambda: httpx.get(f"{gateway.url}/v1/network", headers={"mojave-token": token}).status_code == 401)


def test_burst_of_connections_fits_the_listen_backlog(localnet: Localnet) -> None:
    connection_count = min(600, int(Path("/proc/sys/net/core/somaxconn").read_text()))
    with (
        start_server("gateway", "--network", localnet.directory, "--listen", "127.0.0.1:0") as gateway,
        pause_processes([gateway.pid]),
        contextlib.ExitStack() as stack,
    ):
        address = ("127.0.0.1", httpx.URL(gateway.url).port)
        for _ in range(connection_count):
            assert stack.enter_context(socket.create_connection(address, timeout=10)).getpeername() == address
