"""A network of real processes on loopback addresses, and a Prometheus server with the packaged alert rules."""

import contextlib
import functools
import json
import os
import random
import signal
import socket
import subprocess
import threading
import time
import urllib.parse
import urllib.request
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path

PACKAGE_ROOT = Path(os.environ["MOJAVE_PACKAGE_ROOT"])
EXECUTABLE = str(PACKAGE_ROOT / "usr/bin/mojave")
HOSTS = (1, 2, 3, 4)
FIRST_METRICS_PORT = 9400
# Only a failing test waits this long.
TEST_TIMEOUT_S = 120
# The documented limit from a failure to its alert.
ALERT_TIMEOUT_S = 60


def wait_until(description: str, condition: Callable[[], object], timeout_s: float = TEST_TIMEOUT_S) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline, f"timed out after {timeout_s} s waiting until {description}"
        time.sleep(0.25)


def fetch_text(url: str) -> str | None:
    """Returns `None` unless the status is 200."""
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=5) as response:
            return str(response.read().decode())
    except OSError:
        return None


def reserve_subnet(cleanup: contextlib.ExitStack) -> str:
    """Concurrent tests use the same ports, so each holds a socket in its subnet."""
    while True:
        subnet = f"127.{random.randint(1, 254)}.{random.randint(0, 255)}"
        with contextlib.suppress(OSError):
            cleanup.enter_context(socket.create_server((f"{subnet}.254", FIRST_METRICS_PORT)))
            return subnet


class Deployment:
    def __init__(self, root: Path) -> None:
        self.root = root
        self.shard_count = 1
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        # The address of each process's metrics.
        self.targets: set[str] = set()
        self.cleanup = contextlib.ExitStack()
        self.subnet = reserve_subnet(self.cleanup)

    def close(self) -> None:
        for name in list(self.processes):
            self.kill_process(name)
        self.cleanup.close()

    def mount_file_system(self, path: Path, size_mib: int) -> None:
        path.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "disk", path], check=True)
        self.cleanup.callback(lambda: subprocess.run(["umount", "--lazy", path], check=True))

    def run_command(self, line: str, check: bool = True) -> str:
        result = subprocess.run([EXECUTABLE, *line.split()], cwd=self.root, capture_output=True, text=True)
        assert not check or result.returncode == 0, result.stderr
        return result.stdout

    def start_process(self, name: str, command: list[str], variables: Mapping[str, str] | None = None) -> None:
        with (self.root / f"{name}.log").open("a") as log:
            environment = {**os.environ, **(variables or {})}
            self.processes[name] = subprocess.Popen(command, cwd=self.root, env=environment, stdout=log, stderr=log)

    def list_child_ids(self, name: str) -> list[int]:
        child_ids = []
        for directory in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if f"\nPPid:\t{self.processes[name].pid}\n" in (directory / "status").read_text():
                    child_ids.append(int(directory.name))
        return child_ids

    def send_signal(self, name: str, number: int) -> None:
        """Signals the process and its children."""
        child_ids = self.list_child_ids(name)
        self.processes[name].send_signal(number)
        for child_id in child_ids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(child_id, number)

    def kill_process(self, name: str) -> None:
        self.send_signal(name, signal.SIGKILL)
        self.processes.pop(name).wait()

    def write_hosts_file(self, shard_count: int, settings: str = "") -> None:
        self.shard_count = shard_count
        lines = ["name = 'test'", f"shards = {shard_count}", "validators_per_shard = 4", settings]
        lines += [f"[[hosts]]\nname = 'h{host}'\naddress = '{self.subnet}.{host}'\nsite = 's{host}'" for host in HOSTS]
        (self.root / "hosts.toml").write_text("\n".join(lines))

    def create_network(self, shard_count: int = 1, settings: str = "") -> None:
        self.write_hosts_file(shard_count, settings)
        for host in HOSTS:
            self.run_command(f"genesis --hosts hosts.toml --test-network --directory h{host} --host h{host}")
            self.run_command(f"host --directory h{host} --initialize")

    def list_validator_addresses(self, host: int) -> list[str]:
        return [f"{self.subnet}.{host}:{FIRST_METRICS_PORT + shard}" for shard in range(self.shard_count)]

    def start_host(self, host: int, options: str = "", variables: Mapping[str, str] | None = None) -> None:
        addresses = self.list_validator_addresses(host)
        line = f"host --directory h{host} --archive archive --metrics-listen {addresses[0]} {options}"
        self.start_process(f"h{host}", [EXECUTABLE, *line.split()], variables)
        self.targets.update(addresses)

    def start_service(self, name: str, options: str) -> str:
        """Returns its address."""
        address = f"{self.subnet}.1:{9000 + ['archiver', 'planner', 'gateway', 'indexer'].index(name)}"
        listen_option = "--listen" if name in ("gateway", "indexer") else "--metrics-listen"
        self.start_process(name, [EXECUTABLE, name, listen_option, address, *options.split()])
        self.targets.add(address)
        return address

    def start_archiver(self) -> None:
        if not (self.root / "archiver.credential.key").exists():
            self.run_command("credential issue archiver --archiver --network h1")
        self.start_service("archiver", "--network h1 --archive archive --credential archiver.credential.key")

    def start_planner(self) -> None:
        self.start_service("planner", "--genesis h1/genesis.json --key h1/keys/planner.key")

    def start_network(self, options: str = "", variables: Mapping[str, str] | None = None) -> None:
        for host in HOSTS:
            self.start_host(host, options, variables)
        self.start_archiver()

    def send_transfer(self, timeout_s: int = TEST_TIMEOUT_S) -> None:
        line = f"transfer --network h1 --from treasury --to registrar --amount 1 --timeout {timeout_s}"
        self.run_command(line, check=timeout_s == TEST_TIMEOUT_S)

    @contextlib.contextmanager
    def send_transfers(self) -> Iterator[None]:
        """Sends one transfer after another, whether or not they succeed."""
        should_stop = threading.Event()

        def send_until_stopped() -> None:
            while not should_stop.wait(0.1):
                self.send_transfer(timeout_s=5)

        thread = threading.Thread(target=send_until_stopped)
        thread.start()
        try:
            yield
        finally:
            should_stop.set()
            thread.join()

    def start_prometheus(self) -> None:
        """Waits until every process is ready, and then until it has been scraped and no alert fires."""
        for target in self.targets:
            wait_until(f"{target} is ready", functools.partial(fetch_text, f"http://{target}/ready"))
        job = {"job_name": "mojave", "scrape_interval": "5s", "static_configs": [{"targets": sorted(self.targets)}]}
        config = {"rule_files": [str(PACKAGE_ROOT / "usr/share/mojave/alerts.yml")], "scrape_configs": [job]}
        (self.root / "prometheus.json").write_text(json.dumps(config))
        command = ["prometheus", "--config.file=prometheus.json", "--storage.tsdb.path=metrics"]
        self.start_process("prometheus", [*command, f"--web.listen-address={self.subnet}.1:9090"])
        wait_until("all are scraped", lambda: len(self.query_series("up==1")) == len(self.targets))
        assert self.list_fired_alerts() == set()

    def query_series(self, expression: str) -> list[dict[str, str]]:
        text = fetch_text(f"http://{self.subnet}.1:9090/api/v1/query?query={urllib.parse.quote(expression)}")
        return [series["metric"] for series in json.loads(text)["data"]["result"]] if text else []

    def list_fired_alerts(self) -> set[str]:
        """Returns the alerts that have fired at any time, without their prefix."""
        series = self.query_series('count_over_time(ALERTS{alertstate="firing"}[1h])')
        return {labels["alertname"].removeprefix("Mojave") for labels in series}

    def expect_alerts(self, *names: str) -> None:
        started_at = time.monotonic()
        try:
            wait_until(f"{names} fire", lambda: self.list_fired_alerts() >= set(names), ALERT_TIMEOUT_S)
        finally:
            print(f"after {time.monotonic() - started_at:.0f} s: {sorted(self.list_fired_alerts())}")
