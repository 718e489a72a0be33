"""A test network of real processes on loopback, driven only through the `mojave` command."""

import contextlib
import hashlib
import itertools
import json
import os
import random
import re
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterable
from pathlib import Path

import httpx

# In genesis. A run may add one.
SHARD_COUNT = 3
# It only ends a run that hangs. No check depends on its value.
HANG_TIMEOUT_S = 240
SERVERS = ["gateway", "indexer"]
ARCHIVERS = ["archiver-a", "archiver-b"]
PLANNER = "planner"
# It starts after the load, with an empty database, and reads the archive.
SECOND_INDEXER = "second-indexer"
HTTP_SERVERS = [*SERVERS, SECOND_INDEXER]
# For each validator: its address, its metrics, a relay and two successors.
PORTS_PER_VALIDATOR = 5
# Validators delete archived blocks within the run.
DELETION_DELAY_S = 5
# Frequent snapshots make a short run flush, release its log, use state sync, and seal its records every 10 s.
PARAMETERS = "[parameters]\nfee_bps = 250\nsnapshot_interval_ms = 2000\n"
# One wallet shares its bucket with 10 MB of idle accounts, so a move or a state sync takes several chunks. They have
# balances, so `mojave audit --accounts` fails if one is lost.
LARGE_BUCKET = 7
LARGE_BUCKET_ACCOUNT = f"{LARGE_BUCKET:032x}"
IDLE_ACCOUNT_COUNT = 160_000
IDLE_BALANCE = 3
POPULATION = (
    f"[population]\nseed = 1\nwallet_count = 0\ninitial_balance = {IDLE_BALANCE}\n"
    f"[[population.promoter_accounts]]\nbucket = {LARGE_BUCKET}\nticket_count = 0\n"
    f"extra_wallet_count = {IDLE_ACCOUNT_COUNT}\n"
)


def find_free_ports(count: int) -> range:
    """Returns consecutive ports below those of connections and of `mojave localnet`, so none is taken in a restart."""
    while True:
        first_port = random.SystemRandom().randrange(2_000, 7_000)
        with contextlib.ExitStack() as stack, contextlib.suppress(OSError):
            for port in range(first_port, first_port + count):
                stack.enter_context(socket.socket()).bind(("127.0.0.1", port))
            return range(first_port, first_port + count)


def get_shard(validator: str) -> int:
    return int(validator.partition("-")[0])


def poll_until(condition: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + HANG_TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {HANG_TIMEOUT_S} s for {description}")
        time.sleep(0.05)


class Cluster:
    """`shards` are those whose validators run, and `serving_shards` those that own wallets and take more."""

    def __init__(self, executable: Path, directory: Path, committee_size: int, record_retention_ms: int) -> None:
        self.directory = directory
        self.committee_size = committee_size
        self.max_faulty_count = (committee_size - 1) // 3
        self.shards = list(range(SHARD_COUNT))
        self.serving_shards = list(self.shards)
        self.archive_directory = directory / "archive"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        # Each validator's host directory, which a replacement changes.
        self.host_directories = dict.fromkeys(self.list_validators(), directory)
        # Whether the index may lack blocks of a retired shard.
        self.needs_archive_for_index = False
        self._executable = executable
        self._environment = {**os.environ, "MOJAVE_NETWORK": str(directory), "NO_COLOR": "1"}
        for variable in ("MOJAVE_DATABASE", "MOJAVE_ARCHIVE"):
            self._environment.pop(variable, None)
        self._http = httpx.Client(trust_env=False)
        services = HTTP_SERVERS + ARCHIVERS
        # One search for the whole run, since a later one could find the port of a killed validator.
        ports = find_free_ports(PORTS_PER_VALIDATOR * (SHARD_COUNT + 1) * committee_size + len(services))
        self._unused_ports = iter(ports)
        self._network_name = f"promises-{ports[0]}"
        names = services + [name for shard in range(SHARD_COUNT + 1) for name in self.list_committee(shard)]
        self._http_ports = dict(zip(names, self.allocate_ports(len(names)), strict=True))
        (directory / "logs").mkdir()
        # The first fault activates protocols 3 to 6.
        hosts = "protocol_version = 2\n" + self.format_hosts(SHARD_COUNT)
        retention = f"record_retention_ms = {record_retention_ms}\n"
        (directory / "hosts.toml").write_text(hosts + PARAMETERS + retention + POPULATION)
        self.require_command("genesis", "--hosts", "hosts.toml", "--directory", ".", "--test-network")
        self.require_command("host", "--directory", ".", "--initialize")
        self.require_command("credential", "issue", "promises", "--output", "credential.key")
        for name in ARCHIVERS:
            self.require_command("credential", "issue", name, "--archiver", "--output", f"{name}.key")
        self._environment["MOJAVE_CREDENTIAL"] = str(directory / "credential.key")

    def allocate_ports(self, count: int) -> list[int]:
        """Returns consecutive ports that no earlier call has returned."""
        return list(itertools.islice(self._unused_ports, count))

    def format_hosts(self, shard_count: int) -> str:
        """Returns a hosts file with new ports, in which each host has one validator per shard."""
        text = f'name = "{self._network_name}"\nshards = {shard_count}\nvalidators_per_shard = {self.committee_size}\n'
        for index in range(self.committee_size):
            text += f'[[hosts]]\naddress = "127.0.0.1"\nname = "h{index}"\nsite = "s{index}"\n'
            text += f"first_port = {self.allocate_ports(shard_count)[0]}\n"
        return text

    def list_committee(self, shard: int) -> list[str]:
        return [f"{shard}-{index}" for index in range(self.committee_size)]

    def list_validators(self) -> list[str]:
        return [name for shard in self.shards for name in self.list_committee(shard)]

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [self._executable, *arguments],
            cwd=self.directory,
            env=self._environment,
            capture_output=True,
            text=True,
            timeout=2 * HANG_TIMEOUT_S,
        )

    def require_command(self, *arguments: str) -> str:
        result = self.run_command(*arguments)
        if result.returncode != 0:
            raise RuntimeError(f"mojave {arguments} exited with {result.returncode}: {result.stdout}{result.stderr}")
        return result.stdout

    def get_url(self, name: str) -> str:
        return f"http://127.0.0.1:{self._http_ports[name]}"

    def get_validator_port(self, name: str) -> int:
        shard, index = map(int, name.split("-"))
        committees = json.loads((self.directory / "genesis.json").read_text())["committees"]
        return int(committees[shard]["validators"][index]["address"].rpartition(":")[2])

    def get_data_directory(self, name: str) -> Path:
        return self.host_directories[name] / "validators" / name / "data"

    def get_key_path(self, name: str) -> Path:
        return self.get_data_directory(name).with_name("validator.key")

    def _list_arguments(self, name: str) -> list[str]:
        archive_option = ["--archive", str(self.archive_directory)]
        if name == PLANNER:
            return ["planner", "--genesis", "genesis.json", "--key", "keys/planner.key", "--supervised"]
        address = f"127.0.0.1:{self._http_ports[name]}"
        if name in ARCHIVERS:
            options = ["--credential", f"{name}.key", "--metrics-listen", address, "--supervised"]
            return ["archiver", *archive_option, *options]
        if name == SECOND_INDEXER:
            return ["indexer", "--listen", address, "--database", f"{name}.sqlite", *archive_option]
        if name == "indexer" and self.needs_archive_for_index:
            # A new index gets the blocks of a retired shard only from the archive.
            return [name, "--listen", address, *archive_option]
        if name in SERVERS:
            return [name, "--listen", address]
        arguments = ["validator", "--genesis", "genesis.json", "--key", str(self.get_key_path(name))]
        arguments += ["--data-directory", str(self.get_data_directory(name)), "--metrics-listen", address]
        arguments += ["--genesis-store", f"genesis-stores/{get_shard(name)}", "--supervised"]
        return [*arguments, *archive_option, "--deletion-delay-s", str(DELETION_DELAY_S)]

    def spawn_command(self, log_name: str, *arguments: str) -> subprocess.Popen[bytes]:
        with (self.directory / "logs" / f"{log_name}.log").open("ab") as log:
            # The child keeps Python's ignored SIGXFSZ, so a write beyond RLIMIT_FSIZE returns an error.
            return subprocess.Popen(
                [self._executable, *arguments],
                cwd=self.directory,
                env=self._environment,
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
                restore_signals=False,
            )

    def start_processes(self, names: Iterable[str], *options: str) -> None:
        for name in names:
            self.processes[name] = self.spawn_command(name, *self._list_arguments(name), *options)

    def send_signal(self, names: Iterable[str], number: signal.Signals) -> None:
        for name in names:
            self.processes[name].send_signal(number)

    def set_unreachable(self, names: Iterable[str], peers: list[str]) -> None:
        """Each of `names` drops all frames to and from `peers`, until the next call or its restart."""
        ids = [{"shard": get_shard(peer), "index": int(peer.partition("-")[2])} for peer in peers]
        for name in names:
            pipe = self.processes[name].stdin
            assert pipe
            pipe.write(json.dumps({"SetUnreachable": ids}).encode() + b"\n")
            pipe.flush()

    def kill_processes(self, names: list[str]) -> None:
        self.require_running()
        self.send_signal(names, signal.SIGKILL)
        for name in names:
            self.processes.pop(name).communicate()

    def close(self) -> None:
        self.send_signal(self.processes, signal.SIGKILL)
        while self.processes:
            self.processes.popitem()[1].communicate()
        self._http.close()

    def require_running(self) -> None:
        for name, process in self.processes.items():
            if process.poll() is not None:
                log = (self.directory / "logs" / f"{name}.log").read_text(errors="replace")
                raise RuntimeError(f"{name} exited by itself with {process.returncode}:\n{log[-2000:]}")

    def wait_until(self, condition: Callable[[], bool], description: str) -> None:
        """Also fails if a process exits, so only the thread that kills processes may call it."""

        def check_condition() -> bool:
            self.require_running()
            return condition()

        poll_until(check_condition, description)

    def is_ready(self, name: str) -> bool:
        try:
            return self._http.get(self.get_url(name) + ("/v1/network" if name in HTTP_SERVERS else "/ready")).is_success
        except httpx.RequestError:
            return False

    def read_metric(self, name: str, metric: str) -> float:
        lines = self._http.get(self.get_url(name) + "/metrics", timeout=HANG_TIMEOUT_S).text.splitlines()
        (line,) = (line for line in lines if line.startswith((f"{metric} ", f"{metric}{{")))
        return float(line.rpartition(" ")[2])

    def read_shard_metric(self, name: str, metric: str) -> dict[int, float]:
        """Returns the values by shard, or none if the process does not listen yet."""
        with contextlib.suppress(httpx.TransportError):
            text = self._http.get(self.get_url(name) + "/metrics", timeout=HANG_TIMEOUT_S).text
            samples = re.findall(rf'^{metric}{{shard="(\d+)"}} (\S+)$', text, re.M)
            return {int(shard): float(value) for shard, value in samples}
        return {}

    def delete_index(self) -> None:
        for path in self.directory.glob("index.sqlite*"):
            path.unlink()
        self.needs_archive_for_index = len(self.shards) <= max(self.shards)

    def wait_until_zero(self, name: str, metric: str) -> None:
        self.wait_until_ready([name])
        self.wait_until(lambda: self.read_metric(name, metric) == 0, f"{metric} of {name} to be 0")

    def list_volumes(self, name: str) -> set[str]:
        """Returns the roots of the complete volumes on the disk of validator `name`."""
        return {path.name for path in (self.get_data_directory(name) / "volumes").glob("[0-9a-f]" * 64)}

    def wait_until_ready(self, names: list[str]) -> None:
        self.wait_until(lambda: all(map(self.is_ready, names)), f"{names} to be ready")

    def count_log_lines(self, text: str) -> int:
        return sum(path.read_bytes().count(text.encode()) for path in (self.directory / "logs").iterdir())

    def hash_archived_objects(self) -> dict[str, str]:
        """Returns the SHA-256 hash of each object by its name. An unfinished write has `#` in its name."""
        hashes = {}
        for directory, _, names in os.walk(self.archive_directory):
            for path in (Path(directory, name) for name in names if "#" not in name):
                # An archiver may delete old inputs and expired volumes meanwhile.
                with contextlib.suppress(FileNotFoundError):
                    hashes[str(path.relative_to(self.archive_directory))] = hashlib.sha256(
                        path.read_bytes()
                    ).hexdigest()
        return hashes
