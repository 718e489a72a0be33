"""A real network (ceremony, credentials, archive) of `mojave host` processes, and the operator's procedures."""

import contextlib
import glob
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Sequence
from typing import Any, Self

import mojave_ledger as mojave

from support.script import MOJAVE, SETUP_TIMEOUT_S, CommandResult, Popen, require, wait_until

FAST_DRAIN_PARAMETERS = {"snapshot_interval_ms": 1000, "max_concurrent_moves": 1024, "move_cooldown_ms": 1000}


def fetch_json(port: int, path: str, timeout_s: float = 15) -> tuple[int, Any]:
    """Returns the status and the body. The status is 0 after a transport error."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout_s)
    try:
        connection.request("GET", path)
        response = connection.getresponse()
        data = response.read()
    except (OSError, http.client.HTTPException) as error:
        return 0, {"error": {"code": type(error).__name__}}
    finally:
        connection.close()
    try:
        return response.status, json.loads(data)
    except ValueError:
        return response.status, {"text": data.decode(errors="replace")}


class Network:
    """`operator` is the operator's directory. `services` has the first genesis.json and the credentials of services."""

    def __init__(
        self,
        shard_count: int = 2,
        host_count: int = 4,
        parameters: dict[str, int] | None = None,
        committee_size: int = 4,
    ) -> None:
        self.shard_count, self.host_count, self.parameters = shard_count, host_count, parameters or {}
        self.committee_size = committee_size
        self.root = tempfile.mkdtemp(prefix="real-")
        self.processes, self.metrics_ports, self.directories, self.candidate_ports = {}, {}, {}, {}
        self.next_port, self.file_count, self.operator_keys = 20000, 0, ["operator"]

    def __exit__(self, *_: object) -> None:
        """The processes and files stay for the report of a failure, and end with the script's namespaces."""

    def __enter__(self) -> Self:
        self.create_genesis()
        return self

    def allocate_ports(self) -> int:
        self.next_port += 20
        return self.next_port

    def run_raw(self, *arguments: object, timeout_s: float = SETUP_TIMEOUT_S) -> CommandResult:
        """The result's `stdout` includes the standard error."""
        return subprocess.run(
            [MOJAVE, *map(str, arguments)],
            cwd=self.root,
            text=True,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            timeout=timeout_s,
        )

    def run_setup(self, *arguments: object) -> str:
        result = self.run_raw(*arguments)
        require(result.returncode == 0, f"mojave {' '.join(map(str, arguments))}: {result.stdout}")
        return result.stdout

    def run_command(
        self, *arguments: object, directory: str = "operator", timeout_s: float = SETUP_TIMEOUT_S
    ) -> CommandResult:
        return self.run_raw(*arguments, "--network", directory, timeout_s=timeout_s)

    def run_checked(self, *arguments: object, directory: str = "operator") -> str:
        return self.run_setup(*arguments, "--network", directory)

    def read_json(self, *arguments: object, directory: str = "operator") -> Any:
        output = self.run_command(*arguments, "--json", directory=directory).stdout
        return json.JSONDecoder().raw_decode(output[output.index("{") :])[0]

    def format_hosts(self, names: Sequence[str], shard_count: int) -> str:
        hosts = "".join(
            f'{{address="127.0.0.1",name="{name}",site="{name}",first_port={self.allocate_ports()}}},' for name in names
        )
        return (
            f'name="{os.path.basename(self.root)}"\nshards={shard_count}\n'
            f"validators_per_shard={self.committee_size}\nhosts=[{hosts}]\n"
        )

    def run_ceremony(self, hosts_file: str, names: Sequence[str], exchange: str) -> None:
        for command in (["keygen", "validators"], ["ceremony"], ["ceremony"], ["ceremony"]):
            for name in names:
                result = self.run_raw(
                    *command, f"--hosts={hosts_file}", f"--host={name}", f"--directory={name}", f"--exchange={exchange}"
                )
                require(result.returncode in (0, 75), result.stdout)
        for name in names:
            self.directories.update(dict.fromkeys(os.listdir(f"{self.root}/{name}/validators"), name))

    def create_genesis(self) -> None:
        names = [f"h{index}" for index in range(self.host_count)]
        text = self.format_hosts(names, self.shard_count)
        os.makedirs(f"{self.root}/operator/keys")
        account, key = re.findall(
            r"\b[0-9a-f]{32,64}\b", self.run_setup("keygen", "account", "operator/keys/treasury.key")
        )[:2]
        for role in ("operator", "planner"):
            output = self.run_setup("keygen", "role", f"operator/keys/{role}.key")
            text += f'{role}_key="{re.findall(r"[0-9a-f]{64}", output)[0]}"\n'
        text += (
            f'registrar="{account}"\nfee_account="{account}"\n'
            f'accounts=[{{id="{account}",key="{key}",balance=1000000000000}}]\n'
        )
        text += "[parameters]\n" + "".join(f"{name}={value}\n" for name, value in self.parameters.items())
        with open(f"{self.root}/hosts.toml", "w") as file:
            file.write(text)
        self.run_ceremony("hosts.toml", names, "exchange")
        for name in names:
            self.run_setup("genesis", "--hosts=hosts.toml", f"--directory={name}", "--exchange=exchange")
            self.run_setup("host", "--directory", name, "--initialize")
        os.mkdir(f"{self.root}/services")
        for directory in ("operator", "services"):
            shutil.copy(f"{self.root}/h0/genesis.json", f"{self.root}/{directory}")
        shutil.copy(f"{self.root}/h0/genesis.json", f"{self.root}/first-genesis.json")
        self.run_checked("credential", "issue", "service", "--output", "services/credential.key")
        self.run_checked("credential", "issue", "archiver", "--archiver", "--output", "services/archiver.key")
        shutil.copytree(
            f"{self.root}/operator/keys", f"{self.root}/services/keys", ignore=shutil.ignore_patterns("operator.key")
        )
        self.treasury = mojave.Signer.load(f"{self.root}/operator/keys/treasury.key")

    def start_process(self, name: str, *arguments: object) -> Popen:
        with open(f"{self.root}/{name}.log", "a") as output:
            self.processes[name] = subprocess.Popen(
                [MOJAVE, *map(str, arguments)],
                cwd=self.root,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                start_new_session=True,
            )
        return self.processes[name]

    def send_signal(self, name: str, number: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.processes[name].pid, number)

    def kill_process(self, name: str) -> None:
        self.send_signal(name, signal.SIGKILL)
        self.processes.pop(name).wait()

    def stop_process(self, name: str) -> None:
        process = self.processes[name]
        process.terminate()
        process.wait(SETUP_TIMEOUT_S)
        self.kill_process(name)

    def read_log(self, name: str) -> str:
        with open(f"{self.root}/{name}.log", errors="replace") as file:
            return file.read()

    def list_hosts(self, shard: int | None = None) -> list[str]:
        return sorted(
            {host for name, host in self.directories.items() if shard is None or name.startswith(f"{shard}-")}
        )

    def get_key_path(self, validator: str) -> str:
        return f"{self.directories[validator]}/validators/{validator}/validator.key"

    def start_host(self, name: str) -> None:
        port = self.metrics_ports.setdefault(name, self.allocate_ports())
        self.start_process(
            name,
            "host",
            "--directory",
            name,
            "--archive",
            f"{self.root}/archive",
            "--metrics-listen",
            f"127.0.0.1:{port}",
        )

    def get_metrics_port(self, validator: str) -> int:
        host = self.directories[validator]
        names = sorted(path.split("/")[-2] for path in glob.glob(f"{self.root}/{host}/validators/*/validator.key"))
        return self.metrics_ports[host] + names.index(validator)

    def is_ready(self, validator: str) -> bool:
        return fetch_json(self.get_metrics_port(validator), "/ready", 6)[0] == 200

    def wait_until_ready(self, validators: Sequence[str] | None = None, timeout_s: float = SETUP_TIMEOUT_S) -> bool:
        return wait_until(lambda: all(map(self.is_ready, validators or self.directories)), timeout_s)

    def start_hosts(self) -> None:
        for name in self.list_hosts():
            self.start_host(name)
        require(self.wait_until_ready(), "the validators did not become ready")

    def start_archiver(self, directory: str = "services") -> None:
        self.start_process(
            "archiver",
            "archiver",
            "--network",
            directory,
            "--archive",
            f"{self.root}/archive",
            "--credential",
            "services/archiver.key",
            "--metrics-listen",
            "127.0.0.1:8700",
        )

    def start_planner(self, key: str = "planner", directory: str = "services") -> None:
        self.start_process(
            "planner",
            "planner",
            "--genesis",
            f"{directory}/genesis.json",
            "--key",
            f"operator/keys/{key}.key",
            "--metrics-listen",
            "127.0.0.1:8701",
        )

    def start_server(self, command: str, port: int, *arguments: object, directory: str = "services") -> Popen:
        """Starts a gateway or an indexer as process `command` + `port`, and waits until it answers or exits."""
        process = self.start_process(
            f"{command}{port}",
            command,
            "--network",
            directory,
            "--listen",
            f"127.0.0.1:{port}",
            "--credential",
            "services/credential.key",
            *arguments,
        )
        wait_until(lambda: fetch_json(port, "/v1/network", 5)[0] or process.poll() is not None)
        return process

    def connect_ledger(
        self, port: int, genesis: str = "first-genesis.json", timeout_s: float = SETUP_TIMEOUT_S
    ) -> mojave.Ledger:
        return mojave.Ledger(f"http://127.0.0.1:{port}", mojave.Network.load(f"{self.root}/{genesis}"), timeout_s)

    def open_wallets(self, ledger: mojave.Ledger, count: int, balance: int = 1_000_000) -> list[mojave.Signer]:
        wallets = [mojave.Signer() for _ in range(count)]
        for build in (
            lambda wallet: mojave.OpenAccount(wallet.account, wallet.key.public_key),
            lambda wallet: mojave.Transfer(wallet.account, balance),
        ):
            results = ledger.submit_batch([ledger.sign(self.treasury, build(wallet)) for wallet in wallets])
            require(not any(isinstance(result, Exception) for result in results), f"opening wallets gave {results[:3]}")
        return wallets

    def distribute_genesis(self, directories: Sequence[str] | None = None) -> None:
        for directory in directories or self.list_hosts():
            shutil.copy(f"{self.root}/operator/genesis.json", f"{self.root}/{directory}/genesis.new")
            os.rename(f"{self.root}/{directory}/genesis.new", f"{self.root}/{directory}/genesis.json")

    def apply_proposal(self, *changes: object, extra_keys: Sequence[str] = (), options: Sequence[object] = ()) -> str:
        """Creates a proposal, has the operator keys and the first 2f+1 validators of shard 0 approve it, and submits
        it.
        """
        self.file_count += 1
        path = f"proposal-{self.file_count}.json"
        self.run_checked("proposal", "create", path, *changes, *options)
        for key in [
            *self.operator_keys,
            *(self.get_key_path(f"0-{index}") for index in range(self.committee_size * 2 // 3 + 1)),
            *extra_keys,
        ]:
            self.run_command("proposal", "approve", path, "--key", key)
        return self.run_checked("proposal", "submit", path, "--timeout", SETUP_TIMEOUT_S, *options)

    def add_shard(self, should_start: bool = True) -> list[str]:
        shard = self.shard_count
        names = [f"a{shard}x{index}" for index in range(self.committee_size)]
        with open(f"{self.root}/added{shard}.toml", "w") as file:
            file.write(f"first_shard={shard}\n" + self.format_hosts(names, 1))
        self.run_ceremony(f"added{shard}.toml", names, f"exchange-added{shard}")
        validators = [f"{shard}-{index}" for index in range(self.committee_size)]
        self.apply_proposal(
            f"--add-shard=added{shard}.toml",
            f"--exchange=exchange-added{shard}",
            extra_keys=map(self.get_key_path, validators),
        )
        self.shard_count += 1
        self.distribute_genesis(names)
        for name in names:
            self.run_setup("host", "--directory", name, "--initialize")
            if should_start:
                self.start_host(name)
        return validators

    def wait_until_retired(self, shard: int, timeout_s: float = SETUP_TIMEOUT_S) -> bool:
        return wait_until(lambda: str(shard) in self.read_json("proposal", "show")["retired_shards"], timeout_s, 1)

    def count_buckets(self) -> dict[int, int]:
        return {shard["shard"]: shard["bucket_count"] for shard in self.read_json("status")["shards"]}

    def replace_members(
        self,
        validators: Sequence[str],
        should_start: bool = True,
        timeout_s: float = SETUP_TIMEOUT_S,
        directory: str | None = None,
        operator_keys: Sequence[str] | None = None,
        should_update_hosts: bool = True,
    ) -> tuple[dict[str, str], Popen]:
        """Runs steps 1 to 4 of docs/handovers.md. Returns the former directories and the process of `member replace`.

        `directory` is that of an earlier attempt, whose keys and addresses are then used again.
        """
        self.file_count += 1
        prefix, exchange = f"m{self.file_count}", f"exchange-{self.file_count}"
        if not directory:
            directory = prefix
            os.mkdir(f"{self.root}/{directory}")
            self.distribute_genesis([directory])
        port = self.candidate_ports.setdefault(directory, self.allocate_ports())
        addresses = [f"{name}=127.0.0.1:{port + index}" for index, name in enumerate(validators)]
        parties = [f"{prefix}-join"]
        self.start_process(
            parties[0],
            "member",
            "join",
            *addresses,
            "--directory",
            directory,
            "--network",
            directory,
            "--exchange",
            exchange,
        )

        def read_values(name: str, label: str, count: int) -> list[str]:
            def find_values() -> list[str]:
                return re.findall(rf"^{label} +(\S+)\n", self.read_log(name), re.M)

            wait_until(lambda: len(find_values()) >= count or self.processes[name].poll() is not None)
            return require(find_values(), f"{name} printed no {label}: {self.read_log(name)}")

        keys = [f"--key={key}" for key in (self.operator_keys if operator_keys is None else operator_keys)]
        operator = self.start_process(
            f"{prefix}-replace",
            "member",
            "replace",
            *read_values(parties[0], "candidate", len(validators)),
            *keys,
            "--exchange",
            exchange,
            "--network",
            "operator",
            "--timeout",
            SETUP_TIMEOUT_S,
        )
        digest = read_values(f"{prefix}-replace", "plan", 1)[0]
        shards = {name.split("-")[0] for name in validators}
        for host in {
            host for name, host in self.directories.items() if name.split("-")[0] in shards and name not in validators
        }:
            parties.append(f"{prefix}-approve-{host}")
            if should_update_hosts:
                # `member approve` fails unless the host's genesis.json has the added shards.
                self.distribute_genesis([host])
            self.start_process(
                parties[-1],
                "member",
                "approve",
                "--directory",
                host,
                "--network",
                host,
                "--exchange",
                exchange,
                "--plan",
                digest,
            )
        wait_until(
            lambda: (
                all(self.processes[name].poll() == 0 for name in parties)
                or any(self.processes[name].poll() for name in parties)
            ),
            timeout_s,
        )
        # A party that has failed comes before those that wait for it.
        for name in sorted(parties, key=lambda name: not self.processes[name].poll()):
            require(self.processes[name].poll() == 0, f"{name}: {self.read_log(name)}")
            self.processes.pop(name)
        former = {name: self.directories[name] for name in validators}
        self.directories.update(dict.fromkeys(validators, directory))
        if should_start:
            self.start_host(directory)
        return former, operator

    def remove_validator(self, host: str, validator: str) -> None:
        """Stops one validator of `host` for good, and destroys its key. The host's other validators restart."""
        was_running = host in self.processes
        if was_running:
            self.stop_process(host)
        shutil.rmtree(f"{self.root}/{host}/validators/{validator}")
        if was_running and os.listdir(f"{self.root}/{host}/validators"):
            self.start_host(host)

    def complete_handover(self, validators: Sequence[str], timeout_s: float = SETUP_TIMEOUT_S) -> None:
        former, operator = self.replace_members(validators)
        require(
            wait_until(lambda: operator.poll() is not None, timeout_s) and operator.returncode == 0,
            f"`member replace` did not succeed: {self.read_log(self.directories[validators[0]] + '-replace')}",
        )
        for validator, host in former.items():
            self.remove_validator(host, validator)

    def announce_address(self, validator: str) -> None:
        """Follows "Change an address" of docs/reconfiguration.md."""
        host = self.directories[validator]
        self.stop_process(host)
        self.run_checked(
            "proposal",
            "announce",
            f"127.0.0.1:{self.allocate_ports()}",
            "--key",
            self.get_key_path(validator),
            "--credential",
            "services/credential.key",
            directory=host,
        )
        self.start_host(host)

    def restore_network(
        self, erased_hosts: Sequence[str] = (), options: Sequence[object] = (), operator_key: str = "operator"
    ) -> CommandResult:
        """Follows "Restore" of docs/restore.md up to the start of the hosts. Returns the result of the plan."""
        hosts = self.list_hosts()
        for name in [
            "planner",
            *(name for name in self.processes if name.startswith("gateway")),
            *hosts,
            *self.processes,
        ]:
            if name in self.processes:
                self.kill_process(name) if name in erased_hosts else self.stop_process(name)
        for host in erased_hosts:
            for path in glob.glob(f"{self.root}/{host}/validators/*/data"):
                shutil.rmtree(path)
        for host in hosts:
            self.start_process(f"restore-{host}", "restore", "--directory", host, "--archive", f"{self.root}/archive")
        result = self.run_raw(
            "restore",
            "plan",
            "--directory",
            "operator",
            "--archive",
            f"{self.root}/archive",
            "--credential",
            f"operator/keys/{operator_key}.key",
            *options,
        )
        for host in hosts:
            if result.returncode == 0:
                self.processes[f"restore-{host}"].wait(SETUP_TIMEOUT_S)
            self.kill_process(f"restore-{host}")
        if result.returncode == 0:
            self.distribute_genesis(["services"])
            self.start_archiver()
            for host in hosts:
                self.start_host(host)
        return result
