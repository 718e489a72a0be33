"""Processes and wallets for the tests that use a real network."""

import contextlib
import os
import subprocess
import time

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
    """Runs a mojave command that prints a gateway's URL. The process gets that as its `url`."""
    with subprocess.Popen([EXECUTABLE, *map(str, arguments)], stdout=subprocess.PIPE, text=True) as process:
        try:
            process.url = next(line.split()[1] for line in process.stdout if line.startswith("gateway"))
            yield process
        finally:
            process.terminate()


class Localnet:
    def __init__(self, directory, url):
        self.directory, self.url = directory, url
        self.ledger = mojave.Ledger(url, mojave.Network.load(directory / "genesis.json"))
        self.registrar = mojave.Signer.load(directory / "keys/registrar.key")
        self.treasury = mojave.Signer.load(directory / "keys/treasury.key")

    def run_command(self, *arguments, check=True):
        command = [EXECUTABLE, *map(str, arguments), "--network", self.directory]
        result = subprocess.run(command, capture_output=True, text=True, timeout=TEST_TIMEOUT_S)
        assert not check or result.returncode == 0, result.stderr
        return result

    def settle_operations(self, signer, operations):
        outcomes = self.ledger.submit_batch([self.ledger.sign(signer, operation) for operation in operations])
        assert [getattr(outcome, "status", outcome) for outcome in outcomes] == ["settled"] * len(outcomes)
        return outcomes

    def open_wallets(self, count, balance):
        wallets = [mojave.Signer() for _ in range(count)]
        self.settle_operations(self.registrar, [mojave.OpenAccount(w.account, w.key.public_key) for w in wallets])
        self.settle_operations(self.treasury, [mojave.Transfer(wallet.account, balance) for wallet in wallets])
        return wallets


def list_feed(ledger, cursor=None):
    entries = []
    while (page := ledger.read_changes(cursor)).items:
        entries += page.items
        cursor = page.next_cursor
    return entries
