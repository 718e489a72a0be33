"""A real network of 2 shards of 4 validators behind the delay line, driven only through the `mojave` command."""

import json
import os
import re
import shutil
import subprocess
import urllib.request
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from delay_line import REMOTE_ADDRESS

SHARD_COUNT = 2
COMMITTEE_SIZE = 4
VALIDATORS = [f"{shard}-{index}" for shard in range(SHARD_COUNT) for index in range(COMMITTEE_SIZE)]
FIRST_VALIDATOR_PORT = 7000
FIRST_METRICS_PORT = 9000
INITIAL_BALANCE = 100
# At genesis, shard 0 owns the even buckets and shard 1 the odd ones.
ACCOUNT_BUCKETS = {"sender": 2, "recipient": 3, "idle": 5, "moved": 7}


@dataclass(frozen=True)
class Host:
    address: str = REMOTE_ADDRESS
    metrics_address: str = "127.0.0.1"
    # Runs a program in the host's network namespace.
    command_prefix: tuple[str, ...] = ()


class Deployment:
    def __init__(self, executable: Path, directory: Path, hosts: Sequence[Host] = (Host(),) * COMMITTEE_SIZE) -> None:
        self._hosts = hosts
        self.directory = directory
        self._executable = executable
        self._environment = {name: value for name, value in os.environ.items() if not name.startswith("MOJAVE_")}
        self._environment["MOJAVE_NETWORK"] = str(directory)
        self._http = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        self._validators: dict[str, subprocess.Popen[bytes]] = {}
        self._write_hosts_file()
        options = "--hosts hosts.toml --directory . --exchange exchange"
        for command, exit_codes in [("keygen validators", [0]), ("ceremony", [0, 75]), ("ceremony", [0])]:
            for index in range(COMMITTEE_SIZE):
                self.run_command(f"{command} {options} --host h{index}", exit_codes)
        self.run_command(f"genesis {options}")
        self.run_command("host --directory . --initialize")
        self.run_command("credential issue long-delay --output credential.key")

    def _write_hosts_file(self) -> None:
        (self.directory / "keys").mkdir()
        text = f'name = "long-delay"\nshards = {SHARD_COUNT}\nvalidators_per_shard = {COMMITTEE_SIZE}\n'
        for role in ["operator", "planner"]:
            text += f"{role}_" + self.run_command(f"keygen role keys/{role}.key")
        text += "".join(f'{role} = "{ACCOUNT_BUCKETS["idle"]:032x}"\n' for role in ["registrar", "fee_account"])
        for name, bucket in ACCOUNT_BUCKETS.items():
            self.run_command(f"keygen account keys/{name}.key")
            path = self.directory / "keys" / f"{name}.key"
            key = json.loads(path.read_text()) | {"account": f"{bucket:032x}"}
            path.write_text(json.dumps(key))
            text += f'[[accounts]]\nid = "{key["account"]}"\nkey = "{key["public_key"]}"\nbalance = {INITIAL_BALANCE}\n'
        for index, host in enumerate(self._hosts):
            text += f'[[hosts]]\naddress = "{host.address}"\nname = "h{index}"\nsite = "s{index}"\n'
            text += f"first_port = {FIRST_VALIDATOR_PORT + index * SHARD_COUNT}\n"
        (self.directory / "hosts.toml").write_text(text)

    def run_command(self, line: str, exit_codes: Sequence[int] = (0,)) -> str:
        result = subprocess.run(
            [self._executable, *line.split()], cwd=self.directory, env=self._environment, capture_output=True, text=True
        )
        if result.returncode not in exit_codes:
            raise RuntimeError(f"mojave {line} exited with {result.returncode}: {result.stdout}{result.stderr}")
        return result.stdout

    def _get_host(self, name: str) -> Host:
        return self._hosts[int(name.partition("-")[2])]

    def _get_metrics_address(self, name: str) -> str:
        return f"{self._get_host(name).metrics_address}:{FIRST_METRICS_PORT + VALIDATORS.index(name)}"

    def start_validator(self, name: str) -> None:
        line = (
            f"validator --genesis genesis.json --key validators/{name}/validator.key --stop-at-eof "
            f"--data-directory validators/{name}/data --genesis-store genesis-stores/{name.partition('-')[0]} "
            f"--allow-no-archive --metrics-listen {self._get_metrics_address(name)}"
        )
        with (self.directory / f"{name}.log").open("ab") as log:
            self._validators[name] = subprocess.Popen(
                [*self._get_host(name).command_prefix, self._executable, *line.split()],
                cwd=self.directory,
                env=self._environment,
                stdin=subprocess.PIPE,
                stderr=log,
            )

    def kill_validator(self, name: str) -> None:
        process = self._validators.pop(name)
        process.kill()
        process.communicate()

    def wipe_validator(self, name: str) -> None:
        self.kill_validator(name)
        shutil.rmtree(self.directory / "validators" / name / "data")
        self.start_validator(name)

    def close(self) -> None:
        for name in list(self._validators):
            self.kill_validator(name)

    def require_running(self) -> None:
        for name, process in list(self._validators.items()):
            if process.poll() is not None and self._validators.get(name) is process:
                raise RuntimeError(f"validator {name} exited by itself with {process.returncode}")

    def read_metric(self, name: str, metric: str) -> int:
        """Returns 0 if the validator does not answer."""
        try:
            with self._http.open(f"http://{self._get_metrics_address(name)}/metrics") as response:
                text = response.read().decode()
        except OSError:
            return 0
        return int(re.findall(rf"^mojave_{metric}{{.*}} (\d+)$", text, re.MULTILINE)[0])
