"""`mojave localnet`, and the indexers, gateways and PostgreSQL server that a script adds to it."""

import contextlib
import itertools
import json
import os
import shutil
import signal
import subprocess
import tempfile
import urllib.error
import urllib.request
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, NoReturn

import mojave_ledger as mojave

from support.script import MOJAVE, SETUP_TIMEOUT_S, CommandResult, Popen, SetupError, report_result, wait_or_raise

PORTS = itertools.count(8000)
PARTITION_ENTRY_COUNT = 1000
POSTGRES_USER = "postgres" if os.geteuid() == 0 else None


def fetch_json(url: str, timeout_s: float = SETUP_TIMEOUT_S) -> tuple[int, Any]:
    """Returns the HTTP status and the JSON body, or (0, {}) without a response."""
    try:
        with urllib.request.urlopen(url, timeout=timeout_s) as response:
            is_json = response.headers.get_content_type() == "application/json"
            return response.status, json.load(response) if is_json else {}
    except urllib.error.HTTPError as error:
        with contextlib.suppress(ValueError):
            return error.code, json.load(error)
        return error.code, {}
    except (OSError, ValueError):
        return 0, {}


class Postgres:
    def __init__(self, directory: Path) -> None:
        self.directory, self.port = directory, next(PORTS)
        self.url = f"postgresql://mojave@127.0.0.1:{self.port}/postgres"
        directory.mkdir()
        if POSTGRES_USER:
            shutil.chown(directory, POSTGRES_USER)
        self.run_tool("initdb", "data", "--username=mojave", "--auth=trust", "--no-sync", "--no-locale")
        options = f"-h 127.0.0.1 -p {self.port} -k {self.directory}"
        self.run_tool("pg_ctl", "start", "-D", "data", "-l", "log", "-t", SETUP_TIMEOUT_S, "-o", options)

    def run_tool(self, name: str, *arguments: object, check: bool = True) -> CommandResult:
        initdb = shutil.which("initdb") or max(Path("/usr/lib/postgresql").glob("*/bin/initdb"))
        command = [Path(initdb).resolve().with_name(name), *map(str, arguments)]
        result = subprocess.run(command, user=POSTGRES_USER, cwd=self.directory, capture_output=True, text=True)
        if check and result.returncode:
            raise SetupError(f"{name} failed: {result.stderr}")
        return result

    def run_query(self, sql: str, url: str | None = None) -> str:
        return self.run_tool("psql", "-qAt", url or self.url, "-c", sql).stdout.strip()

    def count_entries(self) -> int:
        return int(self.run_query("SELECT count(*) FROM entries"))


class Deployment:
    """One `mojave localnet`, and the services that a script adds to it."""

    def __init__(self) -> None:
        self.directory = Path(tempfile.mkdtemp(prefix="localnet-"))
        self.directory.chmod(0o755)
        self.network_directory = self.directory / "network"

    def start_process(self, name: str, *arguments: object, **options: Any) -> Popen:
        log_path = self.directory / f"{name}.log"
        with open(log_path, "ab") as log:
            process = subprocess.Popen(
                [MOJAVE, *map(str, arguments)],
                stdout=log,
                stderr=log,
                stdin=subprocess.DEVNULL,
                start_new_session=True,
                **options,
            )
        process.log_path = log_path
        return process

    def start_network(self, *options: object, shard_count: int = 2) -> None:
        port = next(PORTS)
        self.url = f"http://127.0.0.1:{port}"
        self.localnet = self.start_process(
            "localnet",
            "localnet",
            "--network",
            self.network_directory,
            "--no-planner",
            "--shards",
            shard_count,
            "--listen",
            f"127.0.0.1:{port}",
            *options,
        )
        wait_or_raise(lambda: b"Ready." in self.localnet.log_path.read_bytes(), "localnet")
        self.network = mojave.Network.load(self.network_directory / "genesis.json")
        self.ledger = mojave.Ledger(self.url, self.network, SETUP_TIMEOUT_S)
        self.registrar = mojave.Signer.load(self.network_directory / "keys/registrar.key")
        self.treasury = mojave.Signer.load(self.network_directory / "keys/treasury.key")

    def start_service(
        self,
        command: str,
        name: str,
        *options: object,
        port: int | None = None,
        network: Path | None = None,
        should_wait: bool = True,
    ) -> Popen:
        """`command` is `indexer` or `gateway`. The process gets the attributes `port` and `url`."""
        port = port or next(PORTS)
        process = self.start_process(
            name, command, "--network", network or self.network_directory, "--listen", f"127.0.0.1:{port}", *options
        )
        process.port, process.url = port, f"http://127.0.0.1:{port}"
        if should_wait:
            wait_or_raise(lambda: fetch_json(f"{process.url}/v1/network")[0] == 200, name)
        return process

    def start_postgres(self) -> Postgres:
        return Postgres(self.directory / "postgres")

    def run_command(
        self, *arguments: object, check: bool = True, network: Path | None = None, timeout_s: float = SETUP_TIMEOUT_S
    ) -> CommandResult:
        command = [MOJAVE, *map(str, arguments), "--network", network or self.network_directory]
        result = subprocess.run(command, capture_output=True, text=True, timeout=timeout_s, cwd=self.directory)
        if check and result.returncode:
            raise SetupError(f"mojave {' '.join(map(str, arguments))} failed: {result.stderr}")
        return result

    def settle_operations(self, signer: mojave.Signer, operations: Iterable[mojave.Operation]) -> list[mojave.Outcome]:
        outcomes = self.ledger.submit_batch([self.ledger.sign(signer, operation) for operation in operations])
        failures = [outcome for outcome in outcomes if getattr(outcome, "status", None) != "settled"]
        if failures:
            raise SetupError(f"{len(failures)} requests did not settle, such as {failures[0]}")
        return outcomes

    def open_wallets(self, count: int, balance: int) -> list[mojave.Signer]:
        wallets = [mojave.Signer() for _ in range(count)]
        self.settle_operations(
            self.registrar, [mojave.OpenAccount(wallet.account, wallet.key.public_key) for wallet in wallets]
        )
        if balance:
            self.settle_operations(self.treasury, [mojave.Transfer(wallet.account, balance) for wallet in wallets])
        return wallets

    def fill_partitions(self, indexer: Popen, postgres: Postgres) -> None:
        """Adds `PARTITION_ENTRY_COUNT` entries three times, and waits each time until `indexer` has them or exits."""

        def wait_for_entries(count: int) -> None:
            wait_or_raise(lambda: indexer.poll() is not None or postgres.count_entries() >= count, f"{count} entries")

        for batch_count in (1, 2, 3):
            # A transfer has two entries.
            transfers = [mojave.Transfer(self.registrar.account, 1)] * (PARTITION_ENTRY_COUNT // 2)
            self.settle_operations(self.treasury, transfers)
            wait_for_entries(batch_count * PARTITION_ENTRY_COUNT)

    def stop_process(self, process: Popen, number: int = signal.SIGTERM) -> None:
        if process.poll() is None:
            process.send_signal(number)
            process.wait(SETUP_TIMEOUT_S)


def run_scenario(scenario: Callable[[Deployment], tuple[bool, str]]) -> NoReturn:
    """`scenario` returns whether the bug shows, and a summary."""
    has_bug, summary = scenario(Deployment())
    report_result(not has_bug, summary)
