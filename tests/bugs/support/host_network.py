"""A test network of `mojave host` processes with an archiver, for restores, and a request signer without the SDK."""

import contextlib
import glob
import hashlib
import http.client
import json
import os
import random
import re
import shutil
import signal
import struct
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterable, Sequence
from typing import Any, Self

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from support.accounts import compute_bucket
from support.script import MOJAVE, SETUP_TIMEOUT_S, CommandResult, Popen, wait_until

# The index of a host of genesis, or the name of a later one.
Host = int | str


def describe_result(result: dict[str, Any]) -> str:
    return result["error"]["code"] if "error" in result else result.get("outcome", {}).get("status", "ok")


def describe_command(result: CommandResult) -> str:
    return f"exit code {result.returncode}: {(result.stdout + result.stderr).strip()[-1800:]}"


class HttpClient:
    def __init__(self, port: int, timeout_s: float = SETUP_TIMEOUT_S) -> None:
        self.port, self.timeout_s, self.connection = port, timeout_s, None

    def call_raw(self, path: str, body: Any = None) -> tuple[int, bytes]:
        for is_reused in (self.connection is not None, False):
            try:
                self.connection = self.connection or http.client.HTTPConnection("127.0.0.1", self.port, self.timeout_s)
                data = None if body is None else json.dumps(body).encode()
                self.connection.request(
                    "GET" if body is None else "POST", path, data, {"Content-Type": "application/json"}
                )
                response = self.connection.getresponse()
                return response.status, response.read()
            except (OSError, http.client.HTTPException) as error:
                self.connection = None
                if not is_reused:
                    return 0, json.dumps({"error": {"code": type(error).__name__}}).encode()
        return None

    def call_json(self, path: str, body: Any = None) -> Any:
        return json.loads(self.call_raw(path, body)[1])

    def submit_batch(
        self, requests: list[str], timeout_ms: int = 30000, wait_for: str = "settled"
    ) -> list[dict[str, Any]]:
        """Returns one result per request."""
        results = []
        for start in range(0, len(requests), 1000):
            batch = requests[start : start + 1000]
            body = self.call_json("/v1/batches", {"requests": batch, "timeout_ms": timeout_ms, "wait_for": wait_for})
            for outcome in (result["outcome"] for result in body.get("results", []) if result.get("outcome")):
                certificate = bytes.fromhex(body["certificates"][outcome["certificate_index"]][:20])
                outcome["shard"], outcome["height"] = struct.unpack("<HQ", certificate)
            results += body.get("results", [body] * len(batch))
        return results

    def settle_requests(self, requests: list[str]) -> list[dict[str, Any]]:
        for _ in range(3):
            results = self.submit_batch(requests)
            statuses = set(map(describe_result, results))
            if statuses == {"settled"}:
                return results
        raise AssertionError(f"expected only settled requests, got {statuses}")

    def get_balance(self, account: "Account") -> int:
        for _ in range(3):
            if "balance" in (document := self.call_json(f"/v1/accounts/{account.id.hex()}")):
                return int(document["balance"])
        raise AssertionError(f"cannot read account {account.id.hex()}: {document}")


class Account:
    def __init__(
        self, network_id: bytes, account_id: bytes | None = None, seed: bytes | None = None, bucket: int | None = None
    ) -> None:
        self.network_id, self.id = network_id, account_id or os.urandom(16)
        if bucket is not None:
            self.id = (int.from_bytes(self.id, "big") ^ compute_bucket(self.id) ^ bucket).to_bytes(16, "big")
        self.key = Ed25519PrivateKey.from_private_bytes(seed or os.urandom(32))
        self.public_key = self.key.public_key().public_bytes_raw()

    def sign_request(self, operation: bytes, offset_s: float = 0) -> str:
        request_id = int((time.time() + offset_s) * 1000).to_bytes(6, "big") + b"\x70\x00\x80" + os.urandom(7)
        body = self.id + request_id + b"\0" + operation
        message = b"\x2emojave/request" + self.network_id + hashlib.sha256(b"mojave/request:" + body).digest()
        return (body + self.public_key + self.key.sign(message)).hex()


def encode_open_account(account: Account) -> bytes:
    return b"\0" + account.id + account.public_key + b"\0"


def encode_transfer(recipient: Account, amount: int) -> bytes:
    return b"\1" + recipient.id + struct.pack("<Q", amount)


class Network:
    """A test network of 4 hosts, each with one validator of every shard. `directory` is the operator's."""

    def __init__(
        self,
        shard_count: int = 1,
        extra_toml: str = "",
        host_options: Sequence[str] = (),
        executable: str | None = None,
        first_port: int = 26000,
        name: str = "restore",
    ) -> None:
        self.root = tempfile.mkdtemp(prefix="hosts-")
        self.shard_count, self.extra_toml, self.processes, self.hosts = shard_count, extra_toml, [], {}
        self.archive, self.directory, self.environment = f"{self.root}/archive", f"{self.root}/operator", {}
        self.host_options, self.executable, self.first_port, self.name = (
            list(host_options),
            executable or MOJAVE,
            first_port,
            name,
        )
        self.archiver, self.metrics_ports = None, {}

    def __exit__(self, *_: object) -> None:
        """The processes and files stay for the report of a failure, and end with the script's namespaces."""

    def __enter__(self) -> Self:
        with open(f"{self.root}/hosts.toml", "w") as file:
            file.write(self.format_hosts(self.shard_count, self.first_port) + self.extra_toml)
        self.id = bytes.fromhex(self.write_genesis(self.directory, 0).split()[-1])
        shutil.rmtree(f"{self.directory}/validators")
        self.treasury, self.registrar = self.load_key("treasury"), self.load_key("registrar")
        for host in range(4):
            self.write_genesis(self.get_host_directory(host), host)
            self.require_command("host", "--directory", self.get_host_directory(host), "--initialize")
        return self

    def format_hosts(self, shard_count: int, first_port: int, address: str = "127.0.0.1") -> str:
        hosts = "".join(
            f'{{address="{address}",name="h{host}",site="s{host}",first_port={first_port + host * 10}}},'
            for host in range(4)
        )
        return f'name="{self.name}"\nshards={shard_count}\nvalidators_per_shard=4\nhosts=[{hosts}]\n'

    def get_host_directory(self, host: Host) -> str:
        return f"{self.root}/h{host}" if isinstance(host, int) else f"{self.root}/{host}"

    def list_validators(self, host: Host) -> list[str]:
        return sorted(os.listdir(f"{self.get_host_directory(host)}/validators"))

    def get_data_directory(self, host: Host, shard: int) -> str:
        return glob.glob(f"{self.get_host_directory(host)}/validators/{shard}-*")[0] + "/data"

    def write_genesis(self, directory: str, host: Host) -> str:
        return self.require_command(
            "genesis",
            "--hosts",
            f"{self.root}/hosts.toml",
            "--directory",
            directory,
            "--test-network",
            "--host",
            f"h{host}",
        )

    def read_genesis(self, directory: str | None = None) -> Any:
        with open(f"{directory or self.directory}/genesis.json") as file:
            return json.load(file)

    def distribute_genesis(self, hosts: Sequence[Host]) -> None:
        for host in hosts:
            shutil.copy(f"{self.directory}/genesis.json", self.get_host_directory(host))

    def load_key(self, name: str) -> Account:
        with open(f"{self.directory}/keys/{name}.key") as file:
            document = json.load(file)
        return Account(self.id, bytes.fromhex(document["account"]), bytes.fromhex(document["secret_key"]))

    def run_command(self, *arguments: object, timeout_s: float = SETUP_TIMEOUT_S) -> CommandResult:
        command = [self.executable, *map(str, arguments)]
        try:
            return subprocess.run(
                command,
                capture_output=True,
                text=True,
                timeout=timeout_s,
                cwd=self.root,
                env={**os.environ, **self.environment},
            )
        except subprocess.TimeoutExpired as error:
            return subprocess.CompletedProcess(
                command,
                124,
                (error.stdout or b"").decode(),
                (error.stderr or b"").decode() + f"\nno exit within {timeout_s} s",
            )

    def require_command(self, *arguments: object, timeout_s: float = SETUP_TIMEOUT_S) -> str:
        result = self.run_command(*arguments, timeout_s=timeout_s)
        assert result.returncode == 0, f"{arguments}: {describe_command(result)}"
        return result.stdout

    def run_client_command(self, *arguments: object, timeout_s: float = SETUP_TIMEOUT_S) -> CommandResult:
        return self.run_command(*arguments, "--network", self.directory, timeout_s=timeout_s)

    def require_client_command(self, *arguments: object, timeout_s: float = SETUP_TIMEOUT_S) -> str:
        return self.require_command(*arguments, "--network", self.directory, timeout_s=timeout_s)

    def spawn_process(self, name: str, arguments: Sequence[object]) -> Popen:
        with open(f"{self.root}/{name}.log", "a") as log:
            process = subprocess.Popen(
                [self.executable, *map(str, arguments)],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                cwd=self.root,
                env={**os.environ, **self.environment},
                start_new_session=True,
            )
        process.log_name = name
        self.processes.append(process)
        return process

    def kill_process(self, process: Popen) -> None:
        """Sends SIGKILL to the process and its children."""
        if process.poll() is None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
        process.wait()

    def stop_process(self, process: Popen) -> None:
        process.terminate()
        process.wait(SETUP_TIMEOUT_S)

    def stop_hosts(self, hosts: Sequence[Host] | None = None) -> None:
        processes = [self.hosts.pop(host) for host in list(self.hosts if hosts is None else hosts)]
        for process in processes:
            process.terminate()
        for process in processes:
            process.wait(SETUP_TIMEOUT_S)

    def kill_hosts(self, hosts: Sequence[Host] | None = None) -> None:
        for host in list(self.hosts if hosts is None else hosts):
            self.kill_process(self.hosts.pop(host))
        time.sleep(0.5)

    def read_log(self, name: str) -> str:
        with open(f"{self.root}/{name}.log", errors="replace") as file:
            return file.read()

    def get_metrics_port(self, host: Host) -> int:
        return self.metrics_ports.setdefault(host, self.first_port + 500 + 10 * len(self.metrics_ports))

    def start_host(self, host: Host, *extra_options: object) -> None:
        directory = self.get_host_directory(host)
        options = [*(["--archive", self.archive] if self.archive else []), *extra_options, *self.host_options]
        self.hosts[host] = self.spawn_process(
            os.path.basename(directory),
            [
                "host",
                "--directory",
                directory,
                *options,
                "--metrics-listen",
                f"127.0.0.1:{self.get_metrics_port(host)}",
            ],
        )

    def start_hosts(self, hosts: Sequence[Host] = range(4), timeout_s: float = SETUP_TIMEOUT_S) -> bool:
        """Returns whether all their validators became ready."""
        for host in hosts:
            self.start_host(host)
        return self.wait_until_ready(hosts, timeout_s)

    def wait_until_ready(self, hosts: Sequence[Host] = range(4), timeout_s: float = SETUP_TIMEOUT_S) -> bool:
        ports = [
            self.get_metrics_port(host) + index for host in hosts for index in range(len(self.list_validators(host)))
        ]
        return wait_until(lambda: all(HttpClient(port, 6).call_raw("/ready")[0] == 200 for port in ports), timeout_s)

    def start_archiver(self, *options: object) -> Popen:
        credential_path = f"{self.root}/archiver-{self.id.hex()[:8]}.credential.key"
        if not os.path.exists(credential_path):
            self.require_client_command("credential", "issue", "archiver", "--archiver", "--output", credential_path)

        def count_starts() -> int:
            return self.read_log("archiver").count("archiver: started")

        start_count = count_starts() if self.archiver else 0
        self.archiver = self.spawn_process(
            "archiver",
            [
                "archiver",
                "--network",
                self.directory,
                "--archive",
                self.archive,
                "--credential",
                credential_path,
                *options,
            ],
        )
        wait_until(lambda: count_starts() > start_count or self.archiver.poll() is not None)
        return self.archiver

    def start_server(self, command: str = "gateway", *options: object) -> Popen:
        name = f"{command}{len(self.processes)}"
        port = self.first_port + 700 + len(self.processes)
        process = self.spawn_process(
            name, [command, "--network", self.directory, "--listen", f"127.0.0.1:{port}", *options]
        )
        wait_until(lambda: HttpClient(port, 5).call_raw("/v1/network")[0] == 200 or process.poll() is not None)
        process.port, process.client = port, HttpClient(port)
        return process

    def read_metric(self, host: Host, name: str, index: int = 0) -> float | None:
        text = HttpClient(self.get_metrics_port(host) + index, 6).call_raw("/metrics")[1].decode()
        match = re.search(rf"^{name}{{.*}} (\S+)", text, re.M)
        return match and float(match[1])

    def list_objects(self, pattern: str) -> list[str]:
        return sorted(glob.glob(f"{self.archive}/{self.id.hex()}/{pattern}"))

    def list_segments(self, shard: int) -> list[str]:
        return self.list_objects(f"segments/{shard}/*/*/*")

    def get_archived_height(self, shard: int) -> int:
        return max((int(os.path.basename(path).split("-")[1]) for path in self.list_segments(shard)), default=0)

    def wait_for_archive(self, *options: object) -> str:
        arguments = ("--archive", self.archive, "--wait", SETUP_TIMEOUT_S, *options)
        return self.require_client_command("archive", "verify", *arguments)

    def rehearse_restore(self, *options: object) -> CommandResult:
        return self.run_command(
            "restore", "--dry-run", "--directory", self.directory, "--archive", self.archive, *options
        )

    def delete_data(self, host: Host) -> None:
        for path in glob.glob(f"{self.get_host_directory(host)}/validators/*/data"):
            shutil.rmtree(path)

    def start_host_restores(
        self, hosts: Sequence[Host] = range(4), archive: str | None = None, options: Sequence[object] = ()
    ) -> list[Popen]:
        return [
            self.spawn_process(
                f"restore{len(self.processes)}",
                [
                    "restore",
                    "--directory",
                    self.get_host_directory(host),
                    "--archive",
                    archive or self.archive,
                    *options,
                ],
            )
            for host in hosts
        ]

    def list_plan_arguments(self, *options: object) -> list[str]:
        credential = [] if "--credential" in options else ["--credential", f"{self.directory}/keys/operator.key"]
        return ["restore", "plan", "--directory", self.directory, "--archive", self.archive, *credential, *options]

    def run_restore(
        self,
        *options: object,
        hosts: Sequence[Host] = range(4),
        host_archive: str | None = None,
        host_options: Sequence[object] = (),
        timeout_s: float = SETUP_TIMEOUT_S,
    ) -> CommandResult:
        """Runs steps 2 and 3 of docs/restore.md. Returns the plan's result."""
        processes = self.start_host_restores(hosts, host_archive, host_options)
        result = self.run_command(*self.list_plan_arguments(*options), timeout_s=timeout_s)
        # A host that has installed the plan ends by itself, and that of a former member keeps waiting.
        for process in processes:
            self.stop_process(process)
        return result

    def open_accounts(self, client: HttpClient, buckets: Iterable[int], balance: int = 0) -> list[Account]:
        accounts = [Account(self.id, bucket=bucket) for bucket in buckets]
        client.settle_requests([self.registrar.sign_request(encode_open_account(account)) for account in accounts])
        if balance:
            client.settle_requests(
                [self.treasury.sign_request(encode_transfer(account, balance)) for account in accounts]
            )
        return accounts

    def get_key_path(self, host: Host, shard: int) -> str:
        return os.path.dirname(self.get_data_directory(host, shard)) + "/validator.key"

    def apply_proposal(
        self, *changes: object, keys: Sequence[str] | None = None, extra_keys: Sequence[str] = ()
    ) -> str:
        path = f"{self.root}/proposal-{random.getrandbits(32)}.json"
        self.require_client_command("proposal", "create", path, *changes)
        keys = keys or [f"{self.directory}/keys/operator.key", *(self.get_key_path(host, 0) for host in range(3))]
        self.require_client_command("proposal", "approve", path, *(f"--key={key}" for key in [*keys, *extra_keys]))
        return self.require_client_command("proposal", "submit", path, "--timeout", SETUP_TIMEOUT_S)

    def create_added_hosts(
        self, shard: int, first_port: int, address: str = "127.0.0.1"
    ) -> tuple[list[str], list[str]]:
        """Runs the ceremony of a new shard. Returns the hosts and the options of its proposal."""
        hosts_path, exchange = f"{self.root}/added{shard}.toml", f"{self.root}/exchange{shard}"
        with open(hosts_path, "w") as file:
            file.write(f"first_shard={shard}\n" + self.format_hosts(1, first_port, address))
        hosts = [f"added{shard}-h{index}" for index in range(4)]
        for command in (["keygen", "validators"], ["ceremony"], ["ceremony"]):
            for index, host in enumerate(hosts):
                self.run_command(
                    *command,
                    "--hosts",
                    hosts_path,
                    "--host",
                    f"h{index}",
                    "--directory",
                    self.get_host_directory(host),
                    "--exchange",
                    exchange,
                )
        return hosts, [f"--add-shard={hosts_path}", f"--exchange={exchange}"]

    def add_shard(self, shard: int, first_port: int, address: str = "127.0.0.1") -> list[str]:
        """Returns the new hosts, which are initialized and not started."""
        hosts, changes = self.create_added_hosts(shard, first_port, address)
        self.apply_proposal(*changes, extra_keys=[self.get_key_path(host, shard) for host in hosts])
        self.distribute_genesis([*range(4), *hosts])
        for host in hosts:
            self.require_command("host", "--directory", self.get_host_directory(host), "--initialize")
        return hosts

    def replace_host(
        self, old_host: Host, new_host: str, staying_hosts: Sequence[Host], first_port: int, address: str = "127.0.0.1"
    ) -> None:
        """Hands all validators of `old_host` over to `new_host`, as docs/handovers.md describes."""
        directory, exchange = self.get_host_directory(new_host), f"{self.root}/exchange-{new_host}"
        os.makedirs(directory)
        self.distribute_genesis([new_host])
        names = self.list_validators(old_host)
        addresses = [f"{name}={address}:{first_port + index}" for index, name in enumerate(names)]

        def read_values(process: Popen, label: str, count: int) -> list[str]:
            pattern = re.compile(rf"^{label} +(\S+)\n", re.M)
            assert wait_until(lambda: len(pattern.findall(self.read_log(process.log_name))) >= count), self.read_log(
                process.log_name
            )
            return pattern.findall(self.read_log(process.log_name))

        joining = self.spawn_process(
            f"join-{new_host}",
            ["member", "join", *addresses, "--directory", directory, "--exchange", exchange, "--network", directory],
        )
        operator = self.spawn_process(
            f"replace-{new_host}",
            [
                "member",
                "replace",
                *read_values(joining, "candidate", len(names)),
                "--key",
                "operator",
                "--exchange",
                exchange,
                "--network",
                self.directory,
                "--timeout",
                SETUP_TIMEOUT_S,
            ],
        )
        digest = read_values(operator, "plan", 1)[0]
        approvals = [
            self.spawn_process(
                f"approve-{new_host}-{host}",
                [
                    "member",
                    "approve",
                    "--directory",
                    self.get_host_directory(host),
                    "--exchange",
                    exchange,
                    "--plan",
                    digest,
                    "--network",
                    self.get_host_directory(host),
                ],
            )
            for host in staying_hosts
        ]
        for process in (*approvals, joining):
            assert process.wait(SETUP_TIMEOUT_S) == 0, self.read_log(process.log_name)
        self.start_host(new_host)
        assert self.wait_until_ready([*staying_hosts, new_host]), self.read_log(new_host)[-1500:]
        assert operator.wait(SETUP_TIMEOUT_S) == 0, self.read_log(operator.log_name)
        self.distribute_genesis([*staying_hosts, new_host])


class TransferLoad:
    """Sends random transfers until it is stopped, and keeps each request with its best result."""

    def __init__(
        self, port: int, accounts: list[Account], thread_count: int = 3, batch_size: int = 20, pause_s: float = 0.0
    ) -> None:
        self.records, self.is_stopping = [], False
        self.threads = [
            threading.Thread(target=self.send_batches, args=(port, accounts, batch_size, pause_s), daemon=True)
            for _ in range(thread_count)
        ]
        for thread in self.threads:
            thread.start()

    def send_batches(self, port: int, accounts: list[Account], batch_size: int, pause_s: float) -> None:
        client = HttpClient(port, 10)
        while not self.is_stopping:
            batch = []
            for _ in range(batch_size):
                sender, recipient, amount = random.choice(accounts), random.choice(accounts), random.randint(1, 9)
                batch.append(
                    {
                        "request": sender.sign_request(encode_transfer(recipient, amount)),
                        "sender": sender,
                        "recipient": recipient,
                        "amount": amount,
                    }
                )
            self.records += batch
            for record, result in zip(
                batch, client.submit_batch([record["request"] for record in batch], timeout_ms=2000), strict=False
            ):
                record["status"], record["outcome"], record["finished_at"] = (
                    describe_result(result),
                    result.get("outcome"),
                    time.time(),
                )
            time.sleep(pause_s or 0.005)

    def stop(self) -> list[dict[str, Any]]:
        self.is_stopping = True
        for thread in self.threads:
            thread.join()
        return self.records


def copy_data_directories(network: Network, shards: Iterable[int]) -> None:
    """The hosts must be stopped."""
    for host in range(4):
        for shard in shards:
            shutil.copytree(network.get_data_directory(host, shard), f"{network.root}/old-{host}-{shard}")


def put_back_data_directories(network: Network, shards: Iterable[int]) -> None:
    for host in range(4):
        for shard in shards:
            shutil.rmtree(network.get_data_directory(host, shard))
            os.rename(f"{network.root}/old-{host}-{shard}", network.get_data_directory(host, shard))


def settle_transfers(
    client: HttpClient, sender: Account, recipient: Account, amount: int, transfer_count: int, pause_s: float = 0.0
) -> None:
    """Each transfer gets a block of its own."""
    for _ in range(transfer_count):
        client.settle_requests([sender.sign_request(encode_transfer(recipient, amount))])
        time.sleep(pause_s)
