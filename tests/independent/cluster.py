"""A test network of real processes on loopback, driven only through the `mojave` command."""

import contextlib
import hashlib
import json
import os
import random
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterable
from pathlib import Path

import httpx

SHARD_COUNT = 3
COMMITTEE_SIZE = 4
# It only ends a run that hangs. No check depends on its value.
HANG_TIMEOUT_S = 240
VALIDATORS = [f"{shard}-{index}" for shard in range(SHARD_COUNT) for index in range(COMMITTEE_SIZE)]
SERVERS = ["gateway", "indexer"]
ARCHIVERS = ["archiver-a", "archiver-b"]
# It starts after the load, with an empty database, and reads the archive.
SECOND_INDEXER = "second-indexer"
HTTP_SERVERS = [*SERVERS, SECOND_INDEXER]
# Validators delete archived blocks within the run.
DELETION_DELAY_S = 5
# Frequent snapshots make a short run flush, release its log, use state sync, and seal its records every 10 s.
PARAMETERS = "[parameters]\nfee_bps = 250\nsnapshot_interval_ms = 2000\n"
# One wallet shares its bucket with 10 MB of idle accounts, so a move or a state sync takes several chunks. They have
# balances, so `mojave audit --accounts` fails if one is lost.
LARGE_BUCKET = 7
LARGE_BUCKET_ACCOUNT = f"{LARGE_BUCKET:032x}"
POPULATION = (
    "[population]\nseed = 1\nwallet_count = 0\ninitial_balance = 3\n"
    f"promoter_accounts = [{{ bucket = {LARGE_BUCKET}, ticket_count = 0, extra_wallet_count = 160_000 }}]\n"
)


def find_free_ports(count: int) -> range:
    """Returns consecutive ports below those of connections and of `mojave localnet`, so none is taken in a restart."""
    while True:
        first_port = random.SystemRandom().randrange(2_000, 7_000)
        with contextlib.ExitStack() as stack, contextlib.suppress(OSError):
            for port in range(first_port, first_port + count):
                stack.enter_context(socket.socket()).bind(("127.0.0.1", port))
            return range(first_port, first_port + count)


def poll_until(condition: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + HANG_TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {HANG_TIMEOUT_S} s for {description}")
        time.sleep(0.05)


class Cluster:
    def __init__(self, executable: Path, directory: Path) -> None:
        self.directory = directory
        self.archive_directory = directory / "archive"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        # Each validator's host directory, which a replacement changes.
        self.host_directories = dict.fromkeys(VALIDATORS, directory)
        self._executable = executable
        self._environment = {**os.environ, "MOJAVE_NETWORK": str(directory), "NO_COLOR": "1"}
        for variable in ("MOJAVE_DATABASE", "MOJAVE_ARCHIVE"):
            self._environment.pop(variable, None)
        self._http = httpx.Client(trust_env=False)
        ports = find_free_ports(2 * len(VALIDATORS) + len(HTTP_SERVERS))
        self._http_ports = dict(zip(VALIDATORS + HTTP_SERVERS, ports[len(VALIDATORS) :], strict=True))
        hosts = "".join(
            f'[[hosts]]\naddress = "127.0.0.1"\nname = "h{index}"\nsite = "s{index}"\n'
            f"first_port = {ports[index * SHARD_COUNT]}\n"
            for index in range(COMMITTEE_SIZE)
        )
        header = f'name = "promises-{ports[0]}"\nshards = {SHARD_COUNT}\nvalidators_per_shard = {COMMITTEE_SIZE}\n'
        # The first fault activates protocols 3, 4 and 5.
        header += "protocol_version = 2\n"
        (directory / "logs").mkdir()
        (directory / "hosts.toml").write_text(header + hosts + PARAMETERS + POPULATION)
        self.require_command("genesis", "--hosts", "hosts.toml", "--directory", ".", "--test-network")
        self.require_command("host", "--directory", ".", "--initialize")
        self.require_command("credential", "issue", "promises", "--output", "credential.key")
        for name in ARCHIVERS:
            self.require_command("credential", "issue", name, "--archiver", "--output", f"{name}.key")
        self._environment["MOJAVE_CREDENTIAL"] = str(directory / "credential.key")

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

    def _list_arguments(self, name: str) -> list[str]:
        archive_option = ["--archive", str(self.archive_directory)]
        if name in ARCHIVERS:
            return ["archiver", *archive_option, "--credential", f"{name}.key", "--supervised"]
        address = f"127.0.0.1:{self._http_ports[name]}"
        if name == SECOND_INDEXER:
            return ["indexer", "--listen", address, "--database", f"{name}.sqlite", *archive_option]
        if name in SERVERS:
            return [name, "--listen", address]
        data_directory = self.get_data_directory(name)
        arguments = ["validator", "--genesis", "genesis.json", "--key", str(data_directory.with_name("validator.key"))]
        arguments += ["--data-directory", str(data_directory), "--metrics-listen", address]
        arguments += ["--genesis-store", f"genesis-stores/{name.partition('-')[0]}", "--stop-at-eof"]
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
        paths = (path for path in self.archive_directory.rglob("*") if "#" not in path.name and path.is_file())
        return {str(p.relative_to(self.archive_directory)): hashlib.sha256(p.read_bytes()).hexdigest() for p in paths}
