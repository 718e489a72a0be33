"""Losses of more than f disks under load, each followed by the steps of docs/restore.md."""

import contextlib
import json
import math
import re
import shutil
import signal
import time
from collections.abc import Collection
from typing import Any

from cluster import ARCHIVERS, HANG_TIMEOUT_S, LARGE_BUCKET, SERVERS, get_shard
from faults import FaultInjector
from history import Restore, ShardCut, ViolationError, require_equal

# The reported lag is refreshed twice a second. The rest is a margin for a descheduled archiver.
MAX_LAG_ERROR_S = 30
MIN_FORK_ANSWER_COUNT = 20
PARTIAL_FORK_DURATION_S = 8


def parse_heights(heights: dict[str, int] | None) -> range:
    return range(heights["start"], heights["end"] + 1) if heights else range(0)


def parse_cut(report: dict[str, Any]) -> ShardCut:
    return ShardCut(
        report["height"],
        report["known_height"],
        report["is_blocked"] or report["has_dependent_checkpoint"],
        report["may_have_later_blocks"],
        parse_heights(report["fork_heights"]),
        [parse_heights(heights) for heights in report["unlisted_heights"]],
    )


class RestoreOperator(FaultInjector):
    def start_backup(self) -> None:
        self._cluster.start_processes(ARCHIVERS)
        self._wait_for_recovery_point(dict.fromkeys(self._cluster.shards, 0))

    def verify_archive(self) -> None:
        self._cluster.require_command(
            "archive", "verify", "--wait", str(HANG_TIMEOUT_S), "--timeout", str(HANG_TIMEOUT_S)
        )

    def rehearse_restore(self) -> None:
        """The command fails unless the archived checkpoints and commits reproduce every archived block."""
        self._cluster.require_command("restore", "--dry-run", "--directory", ".")

    def restore_from_survivors(self) -> None:
        """Only f+1 disks per committee remain, and the archive is behind. Nothing may be lost."""
        cluster = self._cluster
        cluster.wait_until_ready(cluster.list_validators())
        cluster.kill_processes(ARCHIVERS)
        self._wait_for_progress()
        first = self._pick_minorities()
        self._restore_network(Restore(math.inf), first + self._pick_minorities(excluded=first))

    def restore_from_archive(self) -> None:
        """Every disk and both archivers are lost at once. Nothing waits for the backup."""
        self._disturb_validators()
        self._restore_network(self._read_recovery_point(), self._cluster.list_validators())

    def restore_from_verified_archive(self) -> None:
        """Every disk is lost. Only blocks that were certified after the archive's verification began may be lost."""
        durable_until = time.monotonic()
        self.verify_archive()
        self._cluster.kill_processes(ARCHIVERS)
        self._wait_for_progress()
        self._restore_network(Restore(durable_until), self._cluster.list_validators())

    def restore_from_one_disk(self) -> None:
        """One random disk per committee remains, which may be that of a stopped or a Byzantine validator."""
        cluster = self._cluster
        self._disturb_validators()
        kept = {self._random.choice(cluster.list_committee(shard)) for shard in cluster.shards}
        self._restore_network(self._read_recovery_point(), sorted(set(cluster.list_validators()) - kept))

    def restore_after_old_disks(self) -> None:
        """All committees start from old copies of their disks, and certify a second chain for clients."""
        restore = self._start_from_old_disks(self._cluster.shards)
        self._cluster.wait_until(
            lambda: all(
                self._recorder.count_new_outcomes(shard, since=restore.forked_at) >= MIN_FORK_ANSWER_COUNT
                for shard in self._cluster.serving_shards
            ),
            f"{MIN_FORK_ANSWER_COUNT} outcomes of each shard's second chain",
        )
        self._restore_network(restore, erased=[])

    def restore_after_old_disks_of_one_shard(self) -> None:
        """The other shards run on. Nothing promises that any shard commits before the restore."""
        restore = self._start_from_old_disks([self._random.choice(self._cluster.shards)])
        time.sleep(PARTIAL_FORK_DURATION_S)
        self._restore_network(restore, erased=self._random.choice([[], self._cluster.list_validators()]))

    def _disturb_validators(self) -> None:
        """Leaves f validators per committee stopped or Byzantine, or none, and maybe the large bucket moving."""
        cluster, names = self._cluster, self._pick_minorities()
        fault = self._random.choice([None, "stop", "withhold", "corrupt_snapshot", "equivocate"])
        if fault == "stop":
            cluster.send_signal(names, signal.SIGSTOP)
        elif fault:
            cluster.kill_processes(names)
            cluster.start_processes(names, "--behavior", fault)
        if self._random.random() < 0.5:
            destination = self._random.choice(sorted(set(cluster.serving_shards) - {self._get_large_bucket_owner()}))
            cluster.run_command("plan", "submit", str(LARGE_BUCKET), "--to", str(destination), "--no-wait")
        self._wait_for_progress()
        time.sleep(self._random.uniform(0, 6))

    def _start_from_old_disks(self, shards: Collection[int]) -> Restore:
        """The archive gets blocks beyond the copies first, since it could not tell the two chains apart otherwise."""
        cluster = self._cluster
        names = [name for name in cluster.list_validators() if get_shard(name) in shards]
        directories = [cluster.get_data_directory(name) for name in names]
        cluster.kill_processes(names)
        for directory in directories:
            shutil.copytree(directory, directory.with_name("backup"))
        cluster.start_processes(names)
        cluster.wait_until_ready(names)
        self._wait_for_progress()
        self._wait_for_recovery_point(dict(self._recorder.heights))
        restore = self._read_recovery_point()
        # The indexer would exit at the second chain, and the gateway would wait for the heights of the first.
        cluster.kill_processes(names + SERVERS)
        for directory in directories:
            shutil.rmtree(directory)
            directory.with_name("backup").rename(directory)
        restore.forked_at = time.monotonic()
        cluster.start_processes([*names, "gateway"])
        return restore

    def _read_recovery_heights(self) -> dict[int, int]:
        """Each archiver's report is a promise, so the higher one counts."""
        reports = [self._cluster.read_shard_metric(name, "mojave_archiver_recovery_height") for name in ARCHIVERS]
        return {shard: int(max(report.get(shard, 0) for report in reports)) for shard in self._cluster.shards}

    def _wait_for_recovery_point(self, heights: dict[int, int]) -> None:
        self._cluster.wait_until(
            lambda: all(height > heights.get(shard, 0) for shard, height in self._read_recovery_heights().items()),
            f"a recovery point above {heights}",
        )

    def _read_recovery_point(self) -> Restore:
        """Returns a restore that must keep what the archivers report as restorable now."""
        read_at = time.monotonic()
        reports = [self._cluster.read_shard_metric(name, "mojave_archiver_recovery_lag_seconds") for name in ARCHIVERS]
        lag_s = min(max(report.values(), default=math.inf) for report in reports)
        heights = self._read_recovery_heights()
        durable_until = max(self._recorder.history.find_covered_time(heights), read_at - lag_s - MAX_LAG_ERROR_S)
        return Restore(durable_until, heights)

    def _run_restore(self, may_lose: bool) -> Any:
        """Consents to a loss only after the plan has refused, and only to the number of blocks that it has named."""
        cluster, genesis_path = self._cluster, self._cluster.directory / "genesis.json"
        arguments = ["restore", "--directory", ".", "--credential=keys/operator.key", "--json"]
        genesis, result = genesis_path.read_text(), cluster.run_command(*arguments)
        consented_count, output = 0, result.stdout
        if result.returncode != 0:
            match = re.search(r"--max-discarded-blocks (\d+)", result.stderr)
            if not (match and may_lose):
                raise ViolationError(f"the restore exited with {result.returncode}: {result.stdout}{result.stderr}")
            require_equal(genesis_path.read_text(), genesis, "genesis.json after a refused plan")
            consented_count = int(match[1])
            output = cluster.require_command(*arguments, f"--max-discarded-blocks={consented_count}")
        report = json.loads(output)
        (cluster.directory / f"restore-{report['generation']}-report.json").write_text(output)
        require_equal(report["discarded_block_count"], consented_count, "the number of discarded blocks")
        return report

    def _read_list(self, generation: int, name: str) -> list[Any]:
        with contextlib.suppress(FileNotFoundError):
            path = self._cluster.directory / f"restore-{generation}-{name}.jsonl"
            return [json.loads(line) for line in path.read_text().splitlines()]
        return []

    def _restore_network(self, restore: Restore, erased: list[str]) -> None:
        cluster, validators = self._cluster, self._cluster.list_validators()
        may_lose, failed_at = restore.durable_until < math.inf, time.monotonic()
        restore.has_disks = len(erased) < len(validators)
        cluster.kill_processes(validators + [name for name in ARCHIVERS if name in cluster.processes])
        with self._recorder.suspend_clients():
            cluster.kill_processes([name for name in SERVERS if name in cluster.processes])
            for name in erased:
                shutil.rmtree(cluster.get_data_directory(name))
            # `mojave restore` runs the plan and all hosts if one directory has every validator.
            for name in validators:
                if cluster.host_directories[name] != cluster.directory:
                    destination = cluster.directory / "validators" / name
                    shutil.rmtree(destination, ignore_errors=True)
                    cluster.get_data_directory(name).parent.rename(destination)
                    cluster.host_directories[name] = cluster.directory
            if may_lose:
                # The index has blocks that are lost.
                cluster.delete_index()
            report = self._run_restore(may_lose)
            restore.cuts = {item["shard"]: parse_cut(item) for item in report["shards"]}
            for line in self._read_list(report["generation"], "discarded"):
                key = line["entry"]["key"]
                restore.discarded_hops.add((line["shard"], line["height"], (key["account"], key["id"])))
            for line in self._read_list(report["generation"], "in-transit"):
                restore.keys_in_transit.add((line["key"]["account"], line["key"]["id"]))
            for item in report["shards"]:
                # On a slow machine, a draining shard retires before its step. A restore leaves its validators out.
                if item["is_retired"] and item["shard"] in cluster.shards:
                    cluster.shards.remove(item["shard"])
                    cluster.needs_archive_for_index = True
            validators = cluster.list_validators()
            cluster.start_processes(ARCHIVERS + validators + SERVERS)
            cluster.wait_until_ready(validators + SERVERS)
            self._recorder.record_restore(restore)
        failed_at = min(failed_at, restore.forked_at)
        loss_s = failed_at - min([failed_at, *(answer.finished_at for answer in restore.lost_answers)])
        print(f"  {len(restore.lost_answers)} answers are lost, from {loss_s:.1f} s before the failure on")
        self._wait_for_progress()
        # Until the archive has a block of this generation, another restore would not be bound by its cut.
        self._wait_for_recovery_point({shard: cut.height for shard, cut in restore.cuts.items()})
