"""Causes each failure of docs/runbooks.md, and waits for its alert."""

import functools
import json
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

from deployment import ALERT_TIMEOUT_S, EXECUTABLE, HOSTS, PACKAGE_ROOT, Deployment, wait_until

WORKLOAD_PATH = Path(__file__).parents[2] / "workloads/on-sale-small.toml"


def find_data_directory(deployment: Deployment, host: int, shard: int = 0) -> Path:
    return next((deployment.root / f"h{host}/validators").glob(f"{shard}-*")) / "data"


def start_monitored_network(deployment: Deployment, shard_count: int = 1, settings: str = "") -> None:
    deployment.create_network(shard_count, settings)
    deployment.start_network()
    deployment.start_prometheus()


def mount_small_disk(deployment: Deployment, host: int) -> Path:
    """Moves the validator's data to a file system of 256 MiB."""
    path = find_data_directory(deployment, host)
    original = path.rename(path.with_name("original"))
    deployment.mount_file_system(path, size_mib=256)
    shutil.copytree(original, path, dirs_exist_ok=True)
    return path


def fill_disk(path: Path, free_bytes: int) -> None:
    with (path / "filler").open("ab") as file:
        os.posix_fallocate(file.fileno(), file.tell(), shutil.disk_usage(path).free - free_bytes)


def fake_clock(deployment: Deployment) -> dict[str, str]:
    """Returns the variables of a process whose clock has the offset in the file `offset`."""
    (deployment.root / "offset").write_text("+0")
    return {
        "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
        "FAKETIME_TIMESTAMP_FILE": str(deployment.root / "offset"),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }


def prepare_workload(deployment: Deployment, shard_count: int) -> None:
    deployment.write_hosts_file(shard_count)
    for host in HOSTS:
        deployment.run_command(f"cluster-bench prepare w.toml --hosts hosts.toml --directory h{host} --host h{host}")


def build_load_line() -> str:
    return f"cluster-bench load w.toml --directory h1 --start-at {int(time.time()) + 8} --output part"


def test_healthy_on_sale_raises_no_alert(deployment: Deployment) -> None:
    # The sale outlasts the longest delay of an alert, and the first seals.
    (deployment.root / "w.toml").write_text(WORKLOAD_PATH.read_text().replace("duration_s = 15", "duration_s = 80"))
    prepare_workload(deployment, shard_count=4)
    deployment.start_network("--emulate-link 50,5,0")
    deployment.start_planner()
    deployment.start_service("indexer", "--network h1")
    deployment.start_prometheus()
    deployment.run_command(build_load_line())
    assert deployment.query_series("mojave_epoch > 0"), "the planner has moved no bucket"
    assert deployment.list_fired_alerts() == set()


def test_machine_without_power(deployment: Deployment) -> None:
    start_monitored_network(deployment)
    deployment.kill_process("h4")
    deployment.expect_alerts("ProcessDown", "NoSpareFault")
    assert deployment.list_fired_alerts() == {"ProcessDown", "NoSpareFault"}, "the idle validators are healthy"
    disconnected = deployment.query_series("mojave_peer_connected == 0")
    assert len(disconnected) == 3 and len({labels["peer"] for labels in disconnected}) == 1


def test_paused_validator_uses_the_spare_fault(deployment: Deployment) -> None:
    start_monitored_network(deployment)
    with deployment.send_transfers():
        for expression in ("log_fsync_seconds_sum", "peer_round_trip_seconds", "peer_received_bytes_total"):
            wait_until(f"{expression} rises", functools.partial(deployment.query_series, f"mojave_{expression} > 0"))
        wait_until("all have rounds", lambda: len(deployment.query_series("mojave_round > 10")) == len(HOSTS))
        deployment.send_signal("h4", signal.SIGSTOP)
        wait_until("no fault is spare", lambda: deployment.query_series("max(mojave_spare_faults) == 0"))
        deployment.send_signal("h4", signal.SIGCONT)
        wait_until("one fault is spare", lambda: len(deployment.query_series("mojave_spare_faults == 1")) == len(HOSTS))


def test_sites_that_are_cut_off_stall_their_shard(deployment: Deployment) -> None:
    deployment.create_network()
    deployment.start_network()
    deployment.start_planner()
    deployment.start_service("gateway", "--network h1")
    deployment.start_prometheus()
    with deployment.send_transfers():
        for name in ("h3", "h4"):
            deployment.send_signal(name, signal.SIGSTOP)
        deployment.expect_alerts("ProcessDown", "ShardStalled", "ShardUnreachable", "ServiceNotReady")


def test_filling_disk(deployment: Deployment) -> None:
    deployment.create_network()
    path = mount_small_disk(deployment, 4)
    deployment.start_network()
    deployment.start_prometheus()
    fill_disk(path, 70 << 20)
    deployment.expect_alerts("DiskFilling")
    fill_disk(path, 30 << 20)
    deployment.expect_alerts("DiskFull", "ValidatorNotReady")


def test_failed_disk(deployment: Deployment) -> None:
    deployment.create_network()
    path = mount_small_disk(deployment, 4)
    deployment.start_network()
    deployment.start_prometheus()
    deployment.kill_process("h4")
    wait_until("the disk is read-only", lambda: subprocess.run(["mount", "-o", "remount,ro", path]).returncode == 0)
    deployment.start_host(4)
    deployment.expect_alerts("ProcessDown")


def test_halted_validator(deployment: Deployment) -> None:
    start_monitored_network(deployment)
    deployment.kill_process("h4")
    (find_data_directory(deployment, 4) / "halted").write_text('"its state differs"')
    deployment.start_host(4)
    deployment.expect_alerts("ProcessDown")


def test_more_than_f_lost_disks(deployment: Deployment) -> None:
    start_monitored_network(deployment, settings="[parameters]\nsnapshot_interval_ms = 300")
    for _ in range(20):
        deployment.send_transfer()
    deployment.kill_process("h1")
    for host in (2, 3, 4):
        deployment.kill_process(f"h{host}")
        shutil.rmtree(find_data_directory(deployment, host))
        deployment.start_host(host)
    deployment.expect_alerts("ValidatorNotReady")


def test_host_with_another_genesis(deployment: Deployment) -> None:
    start_monitored_network(deployment)
    deployment.kill_process("h4")
    path = deployment.root / "h4/genesis.json"
    path.write_text(json.dumps({**json.loads(path.read_text()), "name": "other"}))
    for directory in (find_data_directory(deployment, 4), deployment.root / "h4/genesis-stores"):
        shutil.rmtree(directory)
    deployment.start_host(4)
    deployment.expect_alerts("ValidatorNotReady")


def test_lost_volumes(deployment: Deployment) -> None:
    start_monitored_network(deployment, settings="[parameters]\nsnapshot_interval_ms = 300")
    deployment.kill_process("archiver")
    with deployment.send_transfers():
        wait_until("a seal ends", lambda: len(deployment.query_series("mojave_unarchived_volumes > 0")) == len(HOSTS))
    for path in deployment.root.glob("h*/validators/*/data/volumes/*"):
        path.unlink()
    deployment.expect_alerts("VolumesMissing")


def test_misbehaving_validator(deployment: Deployment) -> None:
    deployment.create_network()
    deployment.start_network()
    deployment.start_prometheus()
    for host in HOSTS:
        deployment.kill_process(f"h{host}")
        deployment.start_host(host, "--behavior equivocate --byzantine-count 1")
    with deployment.send_transfers():
        deployment.expect_alerts("Misbehavior")


def test_stopped_shard_fills_the_channel_to_it(deployment: Deployment) -> None:
    (deployment.root / "w.toml").write_text(
        """name = "load"
        seed = 1
        network = { shards = 2, validators_per_shard = 4 }
        parameters = { max_channel_backlog_bytes = 65536 }
        population = { wallets = 1000, initial_balance = 1_000_000_000, zipf_exponent = 0.0 }
        phases = [{ duration_s = 100, rate_start = 2000, rate_end = 2000, background_mix = { transfer = 1 } }]"""
    )
    prepare_workload(deployment, shard_count=2)
    deployment.start_network()
    deployment.start_prometheus()
    deployment.start_process("load", [EXECUTABLE, *build_load_line().split()])
    wait_until("the load runs", lambda: deployment.query_series("mojave_executed_entries_total > 1000"))
    for host in HOSTS:
        for process_id in deployment.list_child_ids(f"h{host}"):
            if "/validators/1-" in Path(f"/proc/{process_id}/cmdline").read_text():
                os.kill(process_id, signal.SIGSTOP)
    deployment.expect_alerts("ChannelBacklog", "Overloaded")


def test_wrong_clock(deployment: Deployment) -> None:
    deployment.create_network()
    deployment.start_network()
    deployment.kill_process("h4")
    deployment.start_host(4, variables=fake_clock(deployment))
    deployment.start_prometheus()
    with deployment.send_transfers():
        (deployment.root / "offset").write_text("+1h")
        deployment.expect_alerts("ClockSkew", "ClockJump")


def test_expiring_and_revoked_credential(deployment: Deployment) -> None:
    start_monitored_network(deployment)
    deployment.run_command("credential issue client --valid-for 3d --network h1")
    deployment.start_service("gateway", "--network h1 --credential client.credential.key")
    deployment.expect_alerts("CredentialExpiring")
    deployment.run_command("credential revoke client.credential.key --network h1")
    deployment.expect_alerts("ClientsRefused")


def test_blocked_udp(deployment: Deployment) -> None:
    deployment.create_network()
    deployment.start_network("--no-datagrams")
    deployment.start_prometheus()
    with deployment.send_transfers():
        deployment.expect_alerts("DatagramsBlocked")


def test_slow_links(deployment: Deployment) -> None:
    deployment.create_network()
    deployment.start_network("--emulate-link 1000,0,0")
    deployment.start_prometheus()
    with deployment.send_transfers():
        # The first commit and the two scrapes of its rate precede the rule's own 30 s.
        wait_until("the alert is pending", lambda: deployment.query_series('ALERTS{alertname="MojaveCommitsSlow"}'))
        deployment.expect_alerts("CommitsSlow")


def test_stopped_indexer(deployment: Deployment) -> None:
    deployment.create_network()
    deployment.start_network()
    deployment.start_service("indexer", "--network h1 --database index.sqlite")
    wait_until("the index exists", lambda: "gateway" in (deployment.root / "indexer.log").read_text())
    deployment.start_service("gateway", "--network h1 --database index.sqlite")
    deployment.start_prometheus()
    with deployment.send_transfers():
        deployment.kill_process("indexer")
        deployment.expect_alerts("IndexBehind")


def test_gateway_without_its_database(deployment: Deployment) -> None:
    deployment.create_network()
    deployment.start_network()
    deployment.start_service("indexer", "--network h1 --database index.sqlite")
    deployment.start_service("gateway", "--network h1 --database index.sqlite")
    deployment.start_prometheus()
    deployment.kill_process("indexer")
    (deployment.root / "index.sqlite").unlink()
    deployment.expect_alerts("IndexUnreadable")


def test_processes_that_restart_between_scrapes(deployment: Deployment) -> None:
    deployment.create_network()
    deployment.start_network()
    deployment.start_service("indexer", "--network h1")
    deployment.start_prometheus()

    def count_alerts_after_restart() -> int:
        for name in ("h4", "indexer"):
            deployment.kill_process(name)
        deployment.start_host(4)
        deployment.start_service("indexer", "--network h1")
        time.sleep(12)
        return len(deployment.query_series('ALERTS{alertname="MojaveProcessRestarting", alertstate="firing"}'))

    assert count_alerts_after_restart() == 0, "one restart is an upgrade"
    wait_until("both alerts fire", lambda: count_alerts_after_restart() == 2, ALERT_TIMEOUT_S)


def test_every_metric_in_the_rules_exists(deployment: Deployment) -> None:
    names = set()
    rules = (PACKAGE_ROOT / "usr/share/mojave/alerts.yml").read_text()
    for services, suffix in re.findall(r"mojave_(?:\(([a-z|]+)\))?(\w+)", rules):
        names |= {f"mojave_{service}{suffix}" for service in services.split("|")}
    assert {"mojave_ready", "mojave_archiver_gaps_total", "mojave_indexer_index_lag_seconds"} <= names
    deployment.create_network()
    deployment.start_network()
    deployment.start_planner()
    deployment.start_service("indexer", "--network h1 --database index.sqlite")
    wait_until("the index exists", lambda: "gateway" in (deployment.root / "indexer.log").read_text())
    deployment.start_service("gateway", "--network h1 --database index.sqlite")
    deployment.start_prometheus()
    deployment.send_transfer()
    for name in sorted(names):
        wait_until(f"{name} exists", functools.partial(deployment.query_series, name))
