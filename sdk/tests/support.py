"""Processes and wallets for the tests that use a real network."""

import contextlib
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import httpx

import mojave_ledger as mojave

EXECUTABLE = os.environ["MOJAVE_EXECUTABLE"]
# Only a failing test waits this long.
TEST_TIMEOUT_S = 120


def wait_until(condition):
    deadline = time.monotonic() + TEST_TIMEOUT_S
    while not (value := condition()):
        assert time.monotonic() < deadline, "the condition did not become true"
        time.sleep(0.05)
    return value


@contextlib.contextmanager
def start_server(*arguments):
    """Runs a mojave command that prints the URL of a gateway or of its metrics. The process gets that as its `url`."""
    with subprocess.Popen([EXECUTABLE, *map(str, arguments)], stdout=subprocess.PIPE, text=True) as process:
        try:
            process.url = next(line.split()[1] for line in process.stdout if line.startswith(("gateway", "metrics")))
            yield process
        finally:
            process.terminate()


def list_child_processes(parent_id: int) -> dict[int, str]:
    """Returns each child's command line by its id."""
    children = {}
    for directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if f"\nPPid:\t{parent_id}\n".encode() in (directory / "status").read_bytes():
                children[int(directory.name)] = (directory / "cmdline").read_text()
    return children


@contextlib.contextmanager
def pause_processes(process_ids: list[int]) -> Iterator[None]:
    def send_signal(number: int) -> None:
        for process_id in process_ids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, number)

    send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        send_signal(signal.SIGCONT)


class Localnet:
    def __init__(self, directory, url, process_id):
        self.directory, self.url, self.process_id = directory, url, process_id
        self.ledger = mojave.Ledger(url, mojave.Network.load(directory / "genesis.json"))
        self.registrar = mojave.Signer.load(directory / "keys/registrar.key")
        self.treasury = mojave.Signer.load(directory / "keys/treasury.key")

    def run_command(self, *arguments, check=True):
        command = [EXECUTABLE, *map(str, arguments), "--network", self.directory]
        result = subprocess.run(command, capture_output=True, text=True, timeout=TEST_TIMEOUT_S)
        assert not check or result.returncode == 0, result.stderr
        return result

    def wait_for_first_archived_blocks(self):
        """The archiver may start after the validators are ready."""
        url = f"{self.url}/v1/overview"
        wait_until(lambda: all(s["archived_height"] for s in httpx.get(url, timeout=TEST_TIMEOUT_S).json()["shards"]))

    def find_processes(self, text: str) -> list[int]:
        return [child for child, command in list_child_processes(self.process_id).items() if text in command]

    def pause_validators(self, *names: str) -> contextlib.AbstractContextManager[None]:
        return pause_processes([child for name in names for child in self.find_processes(f"/{name}/")])

    def settle_operations(self, signer, operations):
        outcomes = self.ledger.submit_batch([self.ledger.sign(signer, operation) for operation in operations])
        assert [getattr(outcome, "status", outcome) for outcome in outcomes] == ["settled"] * len(outcomes)
        return outcomes

    def open_wallets(self, count, balance):
        wallets = [mojave.Signer() for _ in range(count)]
        self.settle_operations(self.registrar, [mojave.OpenAccount(w.account, w.key.public_key) for w in wallets])
        self.settle_operations(self.treasury, [mojave.Transfer(wallet.account, balance) for wallet in wallets])
        return wallets


@contextlib.contextmanager
def start_localnet(directory: Path, *options: object) -> Iterator[Localnet]:
    with start_server("localnet", "--network", directory, "--no-planner", *options) as process:
        localnet = Localnet(directory, process.url, process.pid)
        with localnet.ledger:
            yield localnet


def list_feed(ledger, cursor=None):
    entries = []
    while (page := ledger.read_changes(cursor)).items:
        entries += page.items
        cursor = page.next_cursor
    return entries
