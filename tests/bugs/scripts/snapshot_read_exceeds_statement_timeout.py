"""On a slow link to PostgreSQL, the indexer exits at every start once a snapshot of the balances is due.

The link carries 200 kB/s. `--retention-days` makes the snapshot due after 80,000 entries instead of 1,048,576, and
deletes nothing in this run. The control has the same link, and no snapshot is due.
"""

import contextlib
import socket
import threading
import time

import mojave_ledger as mojave

from support.localnet import Deployment, fetch_json, run_scenario
from support.script import IS_CONTROL, SETUP_TIMEOUT_S, get_time_ms, wait_or_raise

BYTES_PER_S = 200_000
PAYMENT_COUNT = 40_000


def forward_bytes(source: socket.socket, destination: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(16_384):
            destination.sendall(data)
            time.sleep(len(data) / BYTES_PER_S)
    for connection in (source, destination):
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)


def start_slow_proxy(target_port: int) -> int:
    listener = socket.create_server(("127.0.0.1", 0))

    def accept_connections() -> None:
        while True:
            client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", target_port))
            for pair in ((client, server), (server, client)):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=forward_bytes, args=pair, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return listener.getsockname()[1]


def run_test(deployment: Deployment) -> tuple[bool, str]:
    started_at_ms = get_time_ms()
    deployment.start_network("--no-indexer")
    postgres = deployment.start_postgres()
    indexer = deployment.start_service("indexer", "indexer", "--database", postgres.url)
    wallets = deployment.open_wallets(50, 0)
    rows = "".join(f"{wallets[index % 50].account},1\n" for index in range(PAYMENT_COUNT))
    (deployment.directory / "pay.csv").write_text("to,amount\n" + rows)
    deployment.run_command(
        "transfer", "--from", "treasury", "--file", "pay.csv", "--batch", "load", "--timeout", SETUP_TIMEOUT_S
    )
    wait_or_raise(
        lambda: fetch_json(f"{indexer.url}/v1/index")[1].get("entry_count", 0) > 2 * PAYMENT_COUNT, "the index"
    )
    deployment.stop_process(indexer)

    # A snapshot is due after an eighth of the retention.
    span_ms = get_time_ms() - started_at_ms
    first_time_ms = int(postgres.run_query("SELECT min(ledger_time_ms) FROM entries"))
    time.sleep(max(first_time_ms + span_ms + 1000 - get_time_ms(), 0) / 1000)
    options = () if IS_CONTROL else ("--retention-days", 8 * span_ms / 86_400_000)
    slow_url = f"postgresql://mojave@127.0.0.1:{start_slow_proxy(postgres.port)}/postgres"
    indexer = deployment.start_service("indexer", "slow", "--database", slow_url, *options)
    deadline = time.monotonic() + 2 * SETUP_TIMEOUT_S

    def is_complete() -> bool:
        sql = f"SELECT 1 FROM balance_snapshots WHERE end_sequence >= {2 * PAYMENT_COUNT}"
        return IS_CONTROL or bool(postgres.run_query(sql))

    while indexer.poll() is None and not is_complete() and time.monotonic() < deadline:
        deployment.settle_operations(deployment.treasury, [mojave.Transfer(wallets[0].account, 1)])
        time.sleep(1)
    return (
        indexer.poll() is not None or not is_complete(),
        f"a snapshot is complete: {is_complete()}; "
        f"the indexer's exit code is {indexer.poll()}: {indexer.log_path.read_text().splitlines()[-1]}",
    )


run_scenario(run_test)
