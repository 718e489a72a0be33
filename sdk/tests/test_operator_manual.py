"""Runs the examples of the operator's pages on real networks, whose hosts are directories of this machine."""

import contextlib
import json
import re
import shutil
import socket
from pathlib import Path

import pytest
from manual_examples import Shell, list_scripts, stop_process, wait_for_success
from support import wait_until

COMMITTEE_SIZE = 4
# These are below the ports of `mojave localnet` and those of outgoing connections.
PORTS = range(8000, 8600)

# test_manual.py runs the last one, which needs several shards.
CREATE_KEYS, RUN_CEREMONY, WRITE_GENESIS, START_HOST, _ = list_scripts("docs/operations.md")
START_ARCHIVER, VERIFY_ARCHIVE = list_scripts("docs/archive.md")
REHEARSE_RESTORE, RESTORE_HOST, PLAN_RESTORE, PLAN_DRILL = list_scripts("docs/restore.md")


def reserve_ports():
    """Yields free ports. As in `mojave localnet`, an abstract socket reserves each one until this process ends."""
    locks = []
    for port in PORTS:
        locks.append(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
        try:
            locks[-1].bind(f"\0mojave-port-{port}")
            for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                with socket.socket(type=kind) as probe:
                    probe.bind(("", port))
        except OSError:
            locks.pop().close()
        else:
            yield port


FREE_PORTS = reserve_ports()


class Network:
    """A network of one shard, which has been created but not started."""

    def __init__(self, exit_stack: contextlib.ExitStack, root: Path, settings: str = "") -> None:
        self.root, self.operator = root, root / "operator"
        self.operator.mkdir(parents=True)
        self.shell = Shell(exit_stack, root / "bin", MOJAVE_NETWORK=".", MOJAVE_ARCHIVE=root / "archive")
        self.run_as_operator(CREATE_KEYS)
        keys = {path.stem: json.loads(path.read_text()) for path in self.operator.glob("keys/*")}
        template = '{{ id = "{account}", key = "{public_key}", balance = 100 }}'
        accounts = ", ".join(template.format(**keys[name]) for name in ("registrar", "treasury"))
        self.settings = f"""
            name = "{root.name}"
            shards = 1
            validators_per_shard = {COMMITTEE_SIZE}
            operator_key = "{keys["operator"]["public_key"]}"
            planner_key = "{keys["planner"]["public_key"]}"
            registrar = "{keys["registrar"]["account"]}"
            fee_account = "{keys["registrar"]["account"]}"
            accounts = [{accounts}]
        """
        self.hosts = self.run_ceremony("host", settings)
        for host in self.hosts:
            self.shell.run_script(WRITE_GENESIS, host, exchange=root / "host-exchange")
        shutil.copy(self.hosts[0] / "genesis.json", self.operator)

    def run_as_operator(self, script: str, **variables: object) -> str:
        return self.shell.run_script(script, self.operator, **variables)

    def run_ceremony(self, prefix: str, settings: str) -> list[Path]:
        """Returns the directories of new hosts, in the order of their validators' indexes."""
        hosts = [self.root / f"{prefix}-{index}" for index in range(COMMITTEE_SIZE)]
        text = f"{self.settings}\n{settings}\n"
        for host in hosts:
            text += f'[[hosts]]\naddress = "127.0.0.1"\nname = "{host.name}"\nsite = "{host.name}"\n'
            text += f"first_port = {next(FREE_PORTS)}\n"
        processes = []
        for host in hosts:
            host.mkdir()
            (host / "hosts.toml").write_text(text)
            exchange = self.root / f"{prefix}-exchange"
            processes.append(self.shell.start_script(RUN_CEREMONY, host, host=host.name, exchange=exchange))
        for process in processes:
            wait_for_success(process)
        return sorted(hosts, key=get_validator_name)

    def start_hosts(self) -> None:
        self.host_processes = [self.shell.start_script(START_HOST, host) for host in self.hosts]
        self.wait_until_ready()

    def wait_until_success(self, script: str) -> None:
        def is_successful() -> bool:
            process = self.shell.start_script(script, self.operator)
            process.communicate()
            return process.returncode == 0

        wait_until(is_successful)

    def wait_until_ready(self) -> None:
        def is_ready() -> bool:
            output = self.run_as_operator("mojave status --json || true")
            return bool(output) and all(
                shard["ready_count"] == COMMITTEE_SIZE for shard in json.loads(output)["shards"]
            )

        wait_until(is_ready)

    def pay_registrar(self) -> int:
        """Transfers 1, and returns the new balance."""
        self.run_as_operator("mojave transfer --from treasury --to registrar --amount 1")
        return int(json.loads(self.run_as_operator("mojave account show registrar --json"))["balance"])


def get_validator_name(host: Path) -> str:
    [directory] = (host / "validators").iterdir()
    return directory.name


def wait_for_match(process, pattern: str) -> str:
    return next(match[1] for line in process.stdout if (match := re.match(pattern, line)))


@pytest.fixture
def exit_stack(tmp_path):
    with contextlib.ExitStack() as exit_stack:
        yield exit_stack
    shutil.rmtree(tmp_path)


def test_network_is_upgraded_and_monitored(exit_stack, tmp_path):
    [activate], [monitor], [use_credential] = (
        list_scripts(f"docs/{name}.md") for name in ("upgrades", "monitoring", "credentials")
    )
    network = Network(exit_stack, tmp_path / "production", "protocol_version = 4")
    network.start_hosts()
    network.run_as_operator(activate)
    network.run_as_operator(use_credential)
    assert "Balanced" in network.run_as_operator(monitor)


def test_proposals_change_the_fee_an_address_and_the_shards(exit_stack, tmp_path):
    create, approve, submit, announce, create_addition = list_scripts("docs/reconfiguration.md")
    network = Network(exit_stack, tmp_path / "production")
    network.start_hosts()

    def collect_approvals(name, hosts):
        proposal = network.operator / name
        for host in hosts:
            shutil.move(proposal, host)
            network.shell.run_script(approve.replace("fee.json", name), host, validator=get_validator_name(host))
            shutil.move(host / name, proposal)

    network.run_as_operator(create)
    collect_approvals("fee.json", network.hosts[:3])
    network.run_as_operator(submit)
    assert re.search(r"fee_bps\D+300", network.run_as_operator("mojave proposal show"))

    moved_host = network.hosts[0]
    network.run_as_operator(f"mojave credential issue host --output {moved_host}/credential.key")
    stop_process(network.host_processes[0])
    new_address = f"127.0.0.1:{next(FREE_PORTS)}"
    network.shell.run_script(announce, moved_host, new_address=new_address, validator=get_validator_name(moved_host))
    network.shell.start_script(START_HOST, moved_host)
    network.run_as_operator("mojave proposal install")
    network.wait_until_ready()

    added_hosts = network.run_ceremony("added", "first_shard = 1")
    shutil.copy(added_hosts[0] / "hosts.toml", network.operator / "added.toml")
    network.run_as_operator(create_addition, exchange=network.root / "added-exchange")
    for host in added_hosts:
        shutil.copy(network.operator / "genesis.json", host)
    collect_approvals("add.json", [*network.hosts[:3], *added_hosts])
    network.run_as_operator("mojave proposal submit add.json")
    for host in added_hosts:
        shutil.copy(network.operator / "genesis.json", host)
        network.shell.start_script(f"mojave host --directory . --initialize\n{START_HOST}", host)
    network.wait_until_ready()
    assert network.pay_registrar() == 101


def test_member_is_replaced(exit_stack, tmp_path):
    join, replace, approve = list_scripts("docs/handovers.md")
    network = Network(exit_stack, tmp_path / "production")
    network.start_hosts()
    shell, exchange, new_host = network.shell, tmp_path / "exchange", tmp_path / "new-host"
    new_host.mkdir()
    shutil.copy(network.operator / "genesis.json", new_host)
    joining = shell.start_script(join, new_host, exchange=exchange, new_address=f"127.0.0.1:{next(FREE_PORTS)}")
    candidate = wait_for_match(joining, r"candidate (\S+)")
    replacing = shell.start_script(replace, network.operator, exchange=exchange, candidate=candidate)
    digest = wait_for_match(replacing, r"plan +(\w+)")
    staying_hosts = [host for host in network.hosts if get_validator_name(host) != "0-2"]
    approvals = [shell.start_script(approve, host, exchange=exchange, digest=digest) for host in staying_hosts]
    for process in (joining, *approvals):
        wait_for_success(process)
    shell.start_script(START_HOST, new_host)
    wait_for_success(replacing)
    stop_process(network.host_processes[2])
    network.wait_until_ready()
    assert network.pay_registrar() == 101


def test_network_is_restored_and_copied_for_a_drill(exit_stack, tmp_path):
    production = Network(exit_stack, tmp_path / "production")
    production.start_hosts()
    archiver = production.shell.start_script(START_ARCHIVER, production.operator)
    assert production.pay_registrar() == 101
    # Both fail until the archiver has stored the payment.
    production.wait_until_success(VERIFY_ARCHIVE)
    production.wait_until_success(REHEARSE_RESTORE)
    for process in (*production.host_processes, archiver):
        stop_process(process)
    for host in production.hosts[:2]:
        shutil.rmtree(host / "validators" / get_validator_name(host) / "data")

    drill = Network(exit_stack, tmp_path / "drill")
    source = {
        "production_genesis": production.operator / "genesis.json",
        "production_archive": production.root / "archive",
    }
    for network, plan in ((production, PLAN_RESTORE), (drill, PLAN_DRILL)):
        restores = [network.shell.start_script(RESTORE_HOST, host) for host in network.hosts]
        network.run_as_operator(plan, **source)
        for process in restores:
            wait_for_success(process)
    for name in ("registrar", "treasury"):
        shutil.copy(production.operator / f"keys/{name}.key", drill.operator / "keys")
    for network in (production, drill):
        network.start_hosts()
        assert network.pay_registrar() == 102
