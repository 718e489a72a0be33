"""A test network with one `mojave validator` process per validator, and accounts on chosen shards."""

import json
import os
import subprocess
import tempfile
import urllib.error
import urllib.request
from collections.abc import Iterable, Sequence
from typing import Any, Self

import mojave_ledger as mojave

from support.accounts import compute_bucket
from support.script import MOJAVE, SETUP_TIMEOUT_S, CommandResult, Popen, get_time_ms, wait_until

ENVIRONMENT = dict(os.environ)
HOST_COUNT, FIRST_PORT = 4, 25000


def is_ready(port: int) -> bool:
    try:
        return urllib.request.urlopen(f"http://127.0.0.1:{port}/ready", timeout=6).status == 200
    except OSError:
        return False


class Network:
    """`shard_count` shards of 4 validators. Each process gets `ENVIRONMENT`."""

    def __init__(
        self, shard_count: int, parameters: dict[str, int] | None = None, protocol_version: int | None = None
    ) -> None:
        self.root = tempfile.mkdtemp(prefix="validators-")
        self.shard_count, self.parameters, self.protocol_version = shard_count, parameters or {}, protocol_version
        self.validators, self.directory = {}, f"{self.root}/client"

    def __exit__(self, *_: object) -> None:
        """The processes and files stay for the report of a failure, and end with the script's namespaces."""

    def __enter__(self) -> Self:
        self.next_server_port = FIRST_PORT + 8 * self.shard_count
        hosts = "".join(
            f'{{address="127.0.0.1",name="h{index}",site="s{index}",'
            f"first_port={FIRST_PORT + index * self.shard_count}}},"
            for index in range(HOST_COUNT)
        )
        with open(f"{self.root}/hosts.toml", "w") as file:
            file.write(
                f'name="{os.path.basename(self.root)}"\nshards={self.shard_count}\n'
                f"validators_per_shard=4\nhosts=[{hosts}]\n"
            )
            file.write(f"protocol_version={self.protocol_version}\n" if self.protocol_version else "")
            file.write("[parameters]\n" + "".join(f"{name}={value}\n" for name, value in self.parameters.items()))
        self.write_genesis(self.directory, 0)
        self.genesis = mojave.Network.load(f"{self.directory}/genesis.json")
        self.treasury, self.registrar = (
            mojave.Signer.load(f"{self.directory}/keys/{name}.key") for name in ("treasury", "registrar")
        )
        self.validator_hosts = {}
        for host in range(HOST_COUNT):
            self.write_genesis(f"{self.root}/h{host}", host)
            subprocess.run(
                [MOJAVE, "host", "--directory", f"{self.root}/h{host}", "--initialize"],
                check=True,
                capture_output=True,
                env=ENVIRONMENT,
            )
            for name in os.listdir(f"{self.root}/h{host}/validators"):
                self.validator_hosts[tuple(map(int, name.split("-")))] = host
        for shard in range(self.shard_count):
            self.start_shard(shard)
        assert self.wait_until_ready(), "the validators did not become ready"
        return self

    def write_genesis(self, directory: str, host: int) -> None:
        subprocess.run(
            [
                MOJAVE,
                "genesis",
                "--hosts",
                f"{self.root}/hosts.toml",
                "--directory",
                directory,
                "--test-network",
                "--host",
                f"h{host}",
            ],
            check=True,
            capture_output=True,
            env=ENVIRONMENT,
        )

    def spawn_process(self, name: str, arguments: Sequence[object]) -> Popen:
        with open(f"{self.root}/{name}.log", "a") as log:
            return subprocess.Popen(
                [MOJAVE, *map(str, arguments)], stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=ENVIRONMENT
            )

    def read_log(self, name: str) -> str:
        with open(f"{self.root}/{name}.log", errors="replace") as file:
            return file.read()

    def get_metrics_port(self, shard: int, index: int) -> int:
        return FIRST_PORT + (HOST_COUNT + index) * self.shard_count + shard

    def start_validator(self, shard: int, index: int) -> None:
        host = f"{self.root}/h{self.validator_hosts[shard, index]}"
        path = f"{host}/validators/{shard}-{index}"
        self.validators[shard, index] = self.spawn_process(
            f"{shard}-{index}",
            [
                "validator",
                "--genesis",
                f"{host}/genesis.json",
                "--key",
                f"{path}/validator.key",
                "--data-directory",
                f"{path}/data",
                "--genesis-store",
                f"{host}/genesis-stores/{shard}",
                "--metrics-listen",
                f"127.0.0.1:{self.get_metrics_port(shard, index)}",
            ],
        )

    def kill_validator(self, shard: int, index: int) -> None:
        self.validators[shard, index].kill()
        self.validators[shard, index].wait()

    def start_shard(self, shard: int) -> None:
        for index in range(HOST_COUNT):
            self.start_validator(shard, index)

    def kill_shard(self, shard: int) -> None:
        for index in range(HOST_COUNT):
            self.kill_validator(shard, index)

    def signal_shard(self, shard: int, signal_number: int) -> None:
        for index in range(HOST_COUNT):
            self.validators[shard, index].send_signal(signal_number)

    def wait_until_ready(self, timeout_s: float = SETUP_TIMEOUT_S) -> bool:
        return wait_until(lambda: all(is_ready(self.get_metrics_port(*key)) for key in self.validators), timeout_s)

    def start_server(self, command: str, *arguments: object, port: int | None = None) -> tuple[str, Popen]:
        """Starts `mojave gateway` or `mojave indexer`, and returns its URL and its process."""
        if port is None:
            port, self.next_server_port = self.next_server_port, self.next_server_port + 1
        process = self.spawn_process(
            command, [command, "--network", self.directory, "--listen", f"127.0.0.1:{port}", *arguments]
        )
        assert wait_until(lambda: is_ready(port)), f"mojave {command} is not ready: {self.read_log(command)}"
        return f"http://127.0.0.1:{port}", process

    def connect_ledger(self, command: str = "indexer", timeout_s: float = SETUP_TIMEOUT_S) -> mojave.Ledger:
        self.url, _ = self.start_server(command)
        self.ledger = mojave.Ledger(self.url, self.genesis, timeout_s)
        return self.ledger

    def run_command(self, *arguments: object, timeout_s: float = SETUP_TIMEOUT_S) -> CommandResult:
        return subprocess.run(
            [MOJAVE, *map(str, arguments), "--network", self.directory],
            text=True,
            timeout=timeout_s,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            env=ENVIRONMENT,
        )

    def save_key(self, name: str, signer: mojave.Signer) -> None:
        with open(f"{self.directory}/keys/treasury.key") as file:
            document = json.load(file) | {"account": signer.account, "secret_key": signer.key.seed.hex()}
        if "public_key" in document:
            document["public_key"] = signer.key.public_key
        with open(os.open(f"{self.directory}/keys/{name}.key", os.O_CREAT | os.O_WRONLY, 0o600), "w") as file:
            json.dump(document, file)

    def get_genesis_shard(self, account: str) -> int:
        return compute_bucket(bytes.fromhex(account)) % self.shard_count

    def create_signer(self, shard: int | None = None) -> mojave.Signer:
        """Returns an unopened account whose bucket `shard` owns at genesis."""
        while True:
            account = os.urandom(16).hex()
            if shard is None or self.get_genesis_shard(account) == shard:
                return mojave.Signer(account)

    def send_request(self, signer: mojave.Signer, operation: mojave.Operation, **options: Any) -> mojave.Outcome:
        return self.ledger.submit(self.ledger.sign(signer, operation, **options))

    def get_result_code(self, signer: mojave.Signer, operation: mojave.Operation, **options: Any) -> str:
        """Returns `settled` or the code of the error."""
        try:
            return self.send_request(signer, operation, **options).status
        except mojave.LedgerError as error:
            return error.code

    def settle_requests(self, pairs: Iterable[tuple[mojave.Signer, mojave.Operation]]) -> list[mojave.Outcome]:
        results = self.ledger.submit_batch([self.ledger.sign(signer, operation) for signer, operation in pairs])
        errors = [result for result in results if isinstance(result, mojave.LedgerError)]
        assert not errors, f"expected {len(results)} settled requests, got {len(errors)} errors, first {errors[0]!r}"
        return results

    def open_accounts(
        self, count: int, shard: int | None = None, balance: int = 0, controller: mojave.Signer | None = None
    ) -> list[mojave.Signer]:
        signers = [self.create_signer(shard) for _ in range(count)]
        self.settle_requests(
            (
                self.registrar,
                mojave.OpenAccount(signer.account, signer.key.public_key)
                if controller is None
                else mojave.OpenControlledAccount(
                    signer.account, signer.key.public_key, controller.account, mojave.Restrictions()
                ),
            )
            for signer in signers
        )
        if balance:
            self.settle_requests((self.treasury, mojave.Transfer(signer.account, balance)) for signer in signers)
        return signers

    def read_feed(self, about: mojave.EventId | None = None) -> list[Any]:
        """Returns the whole change feed, once the index has every entry up to now."""
        self.ledger.get_past_balance(self.treasury.account, get_time_ms())
        entries, cursor = [], None
        while (page := self.ledger.read_changes(cursor, about=about)).items:
            entries, cursor = entries + page.items, page.next_cursor
        return entries
