"""Causes each failure of docs/archive-reference.md, and waits for its alert."""

import shutil
import signal

from deployment import HOSTS, Deployment, wait_until


def start_archived_network(deployment: Deployment, options: str = "", settings: str = "") -> None:
    deployment.create_network(settings=settings)
    deployment.start_network(options)
    deployment.start_prometheus()
    deployment.send_transfer()
    wait_until("a block is archived", lambda: len(deployment.query_series("mojave_archived_height > 0")) == len(HOSTS))


def delete_segments(deployment: Deployment) -> None:
    shutil.rmtree(next(deployment.root.glob("archive/*/segments")))


def test_hanging_archiver(deployment: Deployment) -> None:
    start_archived_network(deployment)
    with deployment.send_transfers():
        deployment.send_signal("archiver", signal.SIGSTOP)
        deployment.expect_alerts("ArchiveBehind", "ProcessDown")


def test_full_store(deployment: Deployment) -> None:
    path = deployment.root / "archive"
    deployment.mount_file_system(path, size_mib=4)
    start_archived_network(deployment)
    with deployment.send_transfers():
        (path / "filler").write_bytes(bytes(shutil.disk_usage(path).free - 4096))
        deployment.expect_alerts("ArchiveBehind", "ServiceNotReady")
        query = "mojave_archiver_recovery_lag_seconds > 60"
        wait_until("the backup is a minute behind", lambda: deployment.query_series(query), 180)
        deployment.expect_alerts("BackupBehind")


def test_store_that_refuses_every_request(deployment: Deployment) -> None:
    start_archived_network(deployment)
    (deployment.root / "archive").rename(deployment.root / "unmounted")
    (deployment.root / "archive").touch()
    deployment.expect_alerts("ServiceNotReady")


def test_segment_that_is_lost_before_its_second_read(deployment: Deployment) -> None:
    start_archived_network(deployment, "--deletion-delay-s 20")
    delete_segments(deployment)
    deployment.expect_alerts("ArchiveRepaired")


def test_segment_that_is_lost_after_its_second_read(deployment: Deployment) -> None:
    start_archived_network(deployment, "--deletion-delay-s 0")
    delete_segments(deployment)
    deployment.expect_alerts("ArchiveDamaged")


def test_lost_segment_that_a_restore_before_protocol_5_needs(deployment: Deployment) -> None:
    start_archived_network(deployment, "--deletion-delay-s 0", "protocol_version = 4")
    delete_segments(deployment)
    deployment.expect_alerts("ArchiveDamaged", "RestoreIncomplete")


def test_location_that_becomes_empty(deployment: Deployment) -> None:
    start_archived_network(deployment)
    shutil.rmtree(next(deployment.root.glob("archive/*")))
    deployment.expect_alerts("ArchiveRepaired")


def test_blocks_that_no_validator_has(deployment: Deployment) -> None:
    deployment.create_network(settings="[parameters]\nsnapshot_interval_ms = 300")
    deployment.start_network()
    deployment.start_prometheus()
    deployment.kill_process("archiver")
    with deployment.send_transfers():
        wait_until("blocks are flushed", lambda: deployment.query_series("mojave_certified_height > 20"))
    for host in HOSTS:
        deployment.kill_process(f"h{host}")
    for path in deployment.root.glob("h*/validators/*/data/archive"):
        shutil.rmtree(path)
    deployment.start_network()
    deployment.expect_alerts("ArchiveGap")


def test_revoked_archiver(deployment: Deployment) -> None:
    start_archived_network(deployment)
    deployment.run_command("credential revoke archiver.credential.key --network h1")
    deployment.expect_alerts("ProcessDown")
