"""The order of faults in a run."""

import time
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass

from cluster import HANG_TIMEOUT_S, SERVERS, Cluster
from history import History
from operator_actions import Operator
from recorder import Recorder


@dataclass(frozen=True, slots=True)
class Schedule:
    record_retention_ms: int
    faults: list[Callable[[Operator], None]]
    is_short: bool = False

    def inject_faults(self, cluster: Cluster, recorder: Recorder, seed: int) -> None:
        operator = Operator(cluster, recorder, seed)
        for inject_fault in self.faults:
            started_at = time.monotonic()
            recorder.history.faults.append((inject_fault.__name__, started_at))
            inject_fault(operator)
            cluster.wait_until_ready(cluster.list_validators() + SERVERS)
            cluster.require_command("audit", "--timeout", str(HANG_TIMEOUT_S))
            recorder.record_archived_objects()
            request_count = len(recorder.history.submissions)
            print(f"{inject_fault.__name__}: {time.monotonic() - started_at:.1f} s, {request_count} requests so far")


SCHEDULES = {
    "faults": Schedule(
        24 * 3_600_000,
        [
            Operator.activate_protocol,
            Operator.pause_validators,
            Operator.interrupt_leaders,
            Operator.interrupt_certification,
            Operator.partition_validators,
            Operator.disturb_datagrams,
            Operator.kill_everything,
            Operator.restore_old_disks,
            Operator.stop_shards,
            Operator.change_fee,
            Operator.kill_random_subsets,
            Operator.fail_disk_writes,
            Operator.empty_disks,
            Operator.damage_volumes,
            Operator.start_archivers,
            Operator.replace_members,
            Operator.run_byzantine_validators,
            Operator.split_views,
            Operator.rotate_faulty_validators,
            Operator.interrupt_large_moves,
        ],
    ),
    # A shard retires only once the ids of its former buckets have expired.
    "operations": Schedule(
        180_000,
        [
            Operator.activate_protocol,
            Operator.change_fee,
            Operator.overload_shards,
            Operator.empty_disks,
            Operator.start_archivers,
            Operator.fill_channels,
            Operator.add_shard,
            Operator.partition_validators,
            Operator.replace_members,
            Operator.drain_shard,
            Operator.waste_resources,
            Operator.rehearse_restore,
            Operator.restore_from_survivors,
            Operator.change_fee,
            Operator.run_byzantine_validators,
            Operator.restore_old_disks,
            Operator.retire_shard,
            Operator.kill_everything,
            Operator.restore_from_verified_archive,
            Operator.change_fee,
            Operator.replace_members,
            Operator.empty_disks,
            Operator.pause_validators,
            Operator.rehearse_restore,
        ],
    ),
    "restores": Schedule(
        24 * 3_600_000,
        [
            Operator.activate_protocol,
            Operator.start_backup,
            Operator.restore_from_archive,
            Operator.restore_from_survivors,
            Operator.restore_after_old_disks,
        ],
        is_short=True,
    ),
    # Each proposal and handover is archived before the next loss, since no client of the workload would repeat it.
    "all-restores": Schedule(
        24 * 3_600_000,
        [
            Operator.activate_protocol,
            Operator.start_backup,
            Operator.kill_random_subsets,
            Operator.restore_from_archive,
            Operator.restore_from_one_disk,
            Operator.restore_after_old_disks_of_one_shard,
            Operator.change_fee,
            Operator.replace_members,
            Operator.restore_from_verified_archive,
            Operator.restore_after_old_disks,
            Operator.restore_from_survivors,
            Operator.empty_disks,
            Operator.kill_everything,
            Operator.restore_from_archive,
            Operator.rehearse_restore,
        ],
        is_short=True,
    ),
}


def print_latencies(history: History) -> None:
    """Prints the time from signing to the final outcome, by the fault at the signing. No check depends on it."""
    latencies_s: dict[str, float] = {}
    for answer in history.answers:
        if answer.digest in history.timed_digests and answer.outcome and answer.outcome.status != "saved":
            latencies_s.setdefault(answer.digest, answer.finished_at - history.submissions[answer.digest].created_at)
    starts, by_fault = [started_at for _, started_at in history.faults], defaultdict(list)
    for digest, latency_s in latencies_s.items():
        by_fault[bisect_right(starts, history.submissions[digest].created_at, lo=1) - 1].append(latency_s)
    for index, samples in sorted(by_fault.items()):
        samples.sort()
        quantiles = ", ".join(f"p{rank} {samples[(len(samples) - 1) * rank // 100]:.1f} s" for rank in (50, 90, 100))
        print(f"{history.faults[index][0]}: {len(samples)} timed transfers, {quantiles}")
