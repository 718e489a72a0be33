"""Faults of processes, disks and links. At most f validators per committee lie or have a lost or old disk."""

import contextlib
import json
import os
import random
import resource
import shutil
import signal
import time
from collections.abc import Collection, Iterable, Iterator

from cluster import (
    ARCHIVERS,
    HANG_TIMEOUT_S,
    LARGE_BUCKET,
    LARGE_BUCKET_ACCOUNT,
    SERVERS,
    Cluster,
    get_shard,
)
from recorder import Recorder
from relay import LOOPBACK, Mode, Relay

EXIT_CODE_IO_ERROR = 74
BLOCKS_PER_STEP = 8
MIN_STEP_DURATION_S = 1.5
MIN_REPLY_PACKETS = 50
OVERLOAD_DURATION_S = 15
BEHAVIORS = ["equivocate", "forge_items", "corrupt_snapshot", "withhold", "mutate_messages", "skip_signatures"]
COMPOSING_BEHAVIORS = ["split_certificates", "compose_vertices", "vary_delivery", "omit_links"]
COSTLY_BEHAVIORS = ["collude", "compose_batches", "flood_requests", "pad_bundles", "pad_certificates"]


class FaultInjector:
    def __init__(self, cluster: Cluster, recorder: Recorder, seed: int) -> None:
        self._cluster = cluster
        self._recorder = recorder
        self._random = random.Random(seed)

    def _wait_for_progress(self, excluded: Collection[int] = ()) -> None:
        """Promise 5: clients receive certificates of new blocks from each serving shard but those in `excluded`."""
        shards = [shard for shard in self._cluster.serving_shards if shard not in excluded]
        targets = {shard: self._recorder.heights[shard] + BLOCKS_PER_STEP for shard in shards}

        def has_progressed() -> bool:
            self._recorder.raise_client_errors()
            return all(self._recorder.heights[shard] >= height for shard, height in targets.items())

        time.sleep(MIN_STEP_DURATION_S)
        self._cluster.wait_until(has_progressed, f"the heights {targets}")

    def _pick_minorities(self, excluded: Iterable[str] = ()) -> list[str]:
        """Returns f validators of each committee."""
        cluster = self._cluster
        committees = (sorted(set(cluster.list_committee(shard)) - set(excluded)) for shard in cluster.shards)
        return [name for committee in committees for name in self._random.sample(committee, cluster.max_faulty_count)]

    def _split_committee(self, shard: int) -> tuple[list[str], list[str]]:
        """Returns two random halves, neither of which is a quorum."""
        size = self._cluster.committee_size
        committee = self._random.sample(self._cluster.list_committee(shard), size)
        return committee[: size // 2], committee[size // 2 :]

    def _require_in_quorum(self, names: list[str]) -> None:
        """Kills f other validators of each committee, so that every certificate needs the signature of `names`."""
        peers = self._pick_minorities(excluded=names)
        self._cluster.wait_until_ready(names)
        self._cluster.kill_processes(peers)
        self._wait_for_progress()
        self._cluster.start_processes(peers)

    def activate_protocol(self) -> None:
        """A minority of each committee is down during all activations, and every quorum needs it afterwards."""
        self._wait_for_progress()
        names = self._pick_minorities()
        self._cluster.kill_processes(names)
        for version in ("3", "4", "5", "6"):
            self._cluster.require_command("protocol", "activate", version, "--timeout", str(HANG_TIMEOUT_S))
            self._wait_for_progress()
        self._recorder.enable_payouts(protocol_version=6)
        self._cluster.start_processes(names)
        self._require_in_quorum(names)
        self._archive_first_checkpoints()

    def _archive_first_checkpoints(self) -> None:
        """Validators refuse the operations and proposals of protocol 5 until then. The next faults have no archiver."""
        cluster = self._cluster
        markers = [cluster.get_data_directory(name) / "awaits-checkpoints.json" for name in cluster.list_validators()]
        cluster.wait_until(lambda: all(path.exists() for path in markers), "the refusal of new operations")
        cluster.start_processes(ARCHIVERS[:1])
        cluster.wait_until(lambda: not any(path.exists() for path in markers), "the first archived checkpoints")
        cluster.kill_processes(ARCHIVERS[:1])

    def pause_validators(self) -> None:
        names = self._pick_minorities()
        self._cluster.send_signal(names, signal.SIGSTOP)
        self._wait_for_progress()
        # The stale validators wake up just as their committees need them.
        peers = self._pick_minorities(excluded=names)
        self._cluster.send_signal(peers, signal.SIGSTOP)
        self._cluster.send_signal(names, signal.SIGCONT)
        self._wait_for_progress()
        self._cluster.send_signal(peers, signal.SIGCONT)

    def _pause_briefly(self, excluded: list[str]) -> None:
        """Each pause is about as long as the wait for a leader, so some peers vote for it and others abstain."""
        for _ in range(20):
            names = self._pick_minorities(excluded)
            self._cluster.send_signal(names, signal.SIGSTOP)
            time.sleep(self._random.uniform(0.01, 0.12))
            self._cluster.send_signal(names, signal.SIGCONT)
            time.sleep(self._random.uniform(0.01, 0.08))

    def interrupt_leaders(self) -> None:
        """A restart must keep the abstentions, and a bare quorum must not abstain itself into a halt."""
        self._pause_briefly(excluded=[])
        faulty = self._pick_minorities()
        for behavior in ("withhold", "equivocate"):
            self._cluster.kill_processes(faulty)
            self._cluster.start_processes(faulty, "--behavior", behavior)
            self._pause_briefly(excluded=faulty)
            names = self._pick_minorities(excluded=faulty)
            self._cluster.kill_processes(names)
            self._cluster.start_processes(names)
            self._wait_for_progress()
        self._cluster.kill_processes(faulty)
        self._cluster.start_processes(faulty)

    def interrupt_certification(self) -> None:
        """Half of a committee pauses. The rest is killed with blocks that it has signed and relayed, uncertified."""
        for shard in self._cluster.shards * 2:
            paused, killed = self._split_committee(shard)
            self._cluster.send_signal(paused, signal.SIGSTOP)
            time.sleep(self._random.uniform(0.0, 0.05))
            self._cluster.kill_processes(killed)
            self._cluster.send_signal(paused, signal.SIGCONT)
            self._cluster.start_processes(killed)
            self._wait_for_progress()

    def partition_validators(self) -> None:
        """Clients still reach both sides, so a side without a quorum has the chance to give them a stale answer."""
        cluster, everyone = self._cluster, self._cluster.list_validators()
        cluster.wait_until_ready(everyone)
        isolated = self._pick_minorities()
        cluster.set_unreachable(isolated, everyone)
        self._wait_for_progress()
        # The stale validators return just as their committees need them.
        cluster.set_unreachable(self._pick_minorities(excluded=isolated), everyone)
        cluster.set_unreachable(isolated, [])
        self._wait_for_progress()
        cluster.set_unreachable(everyone, [])
        split_shard, first_shard, second_shard = self._random.sample(cluster.shards, 3)
        cluster.set_unreachable(*self._split_committee(split_shard))
        cluster.set_unreachable(cluster.list_committee(first_shard), cluster.list_committee(second_shard))
        self._wait_for_progress(excluded=[split_shard])
        cluster.set_unreachable(everyone, [])
        self._wait_for_progress()

    def overload_shards(self) -> None:
        """Validators run for a tenth of the time while both servers get a flood of payments, most for one account."""
        cluster, validators = self._cluster, self._cluster.list_validators()
        with self._recorder.run_flood():
            deadline = time.monotonic() + OVERLOAD_DURATION_S
            while time.monotonic() < deadline:
                cluster.send_signal(validators, signal.SIGSTOP)
                time.sleep(0.27)
                cluster.send_signal(validators, signal.SIGCONT)
                time.sleep(0.03)
            self._require_in_quorum(self._pick_minorities())
        self._wait_for_progress()

    def disturb_datagrams(self) -> None:
        """Every quorum needs one validator behind a `Relay` and one without UDP. Clients use the relays too."""
        relayed = self._pick_minorities()
        tcp_only = self._pick_minorities(excluded=relayed)
        stopped = self._pick_minorities(excluded=relayed + tcp_only)
        self._cluster.kill_processes(relayed + tcp_only + stopped)
        self._cluster.start_processes(tcp_only, "--no-datagrams")
        modes: list[Mode] = ["pass", "garble", "rebind", "drop_large", "pass", "drop_all"]
        with contextlib.ExitStack() as stack:
            relays = []
            for name, port in zip(relayed, self._cluster.allocate_ports(len(relayed)), strict=True):
                relay = Relay(self._cluster.get_validator_port(name), port, self._random.getrandbits(32))
                relays.append(stack.enter_context(contextlib.closing(relay)))
                self._cluster.start_processes([name], "--listen", f"{LOOPBACK}:{port}")
            for mode in modes:
                for relay in relays:
                    relay.mode = mode
                self._wait_for_progress()
                self._cluster.wait_until(lambda: all(r.packet_counts[r.mode] for r in relays), f"packets in {mode}")
                if mode in ("pass", "garble"):
                    self._cluster.wait_until(
                        lambda: any(r.reply_counts[r.mode] >= MIN_REPLY_PACKETS for r in relays), f"replies in {mode}"
                    )
            self._cluster.kill_processes(relayed + tcp_only)
        self._cluster.start_processes(relayed + tcp_only + stopped)

    def kill_everything(self) -> None:
        for names in (self._cluster.list_validators() + SERVERS, self._cluster.list_validators()):
            self._cluster.kill_processes(names)
            self._cluster.start_processes(names)
            self._wait_for_progress()

    def kill_random_subsets(self) -> None:
        """Later kills hit validators that are still starting."""
        for _ in range(8):
            names = self._random.sample(self._cluster.list_validators() + SERVERS, self._random.randint(1, 6))
            self._cluster.kill_processes(names)
            self._cluster.start_processes(names)
            time.sleep(self._random.uniform(0.05, 0.8))
        self._wait_for_progress()

    def stop_shards(self) -> None:
        for shard in (self._random.choice(self._cluster.shards[1:]), 0):
            self._cluster.kill_processes(self._cluster.list_committee(shard))
            self._wait_for_progress(excluded=[shard])
            self._cluster.start_processes(self._cluster.list_committee(shard))
            self._wait_for_progress()

    def restore_old_disks(self) -> None:
        names = self._pick_minorities()
        directories = [self._cluster.get_data_directory(name) for name in names]
        self._cluster.kill_processes(names)
        for directory in directories:
            shutil.copytree(directory, directory.with_name("backup"))
        self._cluster.start_processes(names)
        self._require_in_quorum(names)
        self._cluster.wait_until_ready(self._cluster.list_validators())
        self._cluster.kill_processes(names)
        for directory in directories:
            shutil.rmtree(directory)
            directory.with_name("backup").rename(directory)
        self._cluster.start_processes(names)
        self._require_in_quorum(names)

    def empty_disks(self) -> None:
        names = self._pick_minorities()
        self._cluster.wait_until(lambda: all(len(self._cluster.list_volumes(n)) >= 3 for n in names), "three volumes")
        self._cluster.kill_processes(names)
        for name in names:
            shutil.rmtree(self._cluster.get_data_directory(name))
        self._cluster.start_processes(names)
        time.sleep(self._random.uniform(0.1, 1.0))
        # A crash during the recovery must not make the new directory look intact.
        self._cluster.kill_processes(names)
        self._cluster.start_processes(names)
        self._require_in_quorum(names)
        for name in names:
            self._cluster.wait_until_zero(name, "mojave_missing_volumes")

    def damage_volumes(self) -> None:
        """Running validators must restore altered, truncated and deleted volumes from their peers."""
        names = self._pick_minorities()
        originals = {}
        for name in names:
            directory = self._cluster.get_data_directory(name) / "volumes"
            paths = [directory / root for root in self._cluster.list_volumes(name)]
            altered, truncated, deleted = sorted(paths, key=lambda path: path.stat().st_size)[-3:]
            originals.update({path: path.read_bytes() for path in (altered, truncated, deleted)})
            offset = self._random.randrange(len(originals[altered]))
            with altered.open("r+b") as file:
                os.pwrite(file.fileno(), bytes([originals[altered][offset] ^ 1]), offset)
            os.truncate(truncated, len(originals[truncated]) // 2)
            deleted.unlink()

        def are_restored() -> bool:
            with contextlib.suppress(FileNotFoundError):
                return all(path.read_bytes() == contents for path, contents in originals.items())
            return False

        self._require_in_quorum(names)
        self._cluster.wait_until(are_restored, f"the original contents of {list(originals)}")

    def start_archivers(self) -> None:
        """The archive becomes unreadable once. Then it has the only copy of the old volumes, which must return."""
        cluster = self._cluster
        old_roots = {name: cluster.list_volumes(name) for name in self._cluster.list_validators()}
        cluster.start_processes(ARCHIVERS)
        for _ in range(3):
            time.sleep(self._random.uniform(0.1, 0.8))
            names = [self._random.choice(ARCHIVERS), *self._pick_minorities()]
            cluster.kill_processes(names)
            self._recorder.record_archived_objects()
            cluster.start_processes(names)
        cluster.wait_until_ready(self._cluster.list_validators())
        for name in self._cluster.list_validators():
            cluster.wait_until_zero(name, "mojave_unarchived_volumes")
        archived_roots = {path.name for path in cluster.archive_directory.glob("*/volumes/*")}
        # An archiver would recreate its directory.
        cluster.kill_processes(ARCHIVERS)
        self._recorder.record_archived_objects()
        renamed_directory = cluster.archive_directory.rename(cluster.directory / "renamed-archive")
        self._wait_for_progress()
        renamed_directory.rename(cluster.archive_directory)
        cluster.kill_processes(self._cluster.list_validators() + SERVERS)
        deleted_roots = {name: roots & archived_roots for name, roots in old_roots.items()}
        assert all(deleted_roots.values()), "every validator has an archived volume"
        for name, roots in deleted_roots.items():
            assert roots <= cluster.list_volumes(name), f"{name} keeps the volumes that the archive has"
            for root in roots:
                (cluster.get_data_directory(name) / "volumes" / root).unlink()
        cluster.start_processes(ARCHIVERS + self._cluster.list_validators() + SERVERS)
        cluster.wait_until(
            lambda: all(roots <= cluster.list_volumes(name) for name, roots in deleted_roots.items()), "the repairs"
        )
        self._wait_for_progress()

    def fail_disk_writes(self) -> None:
        """A file size limit of 0 stands for a full disk, which would take privileges to mount."""
        names = self._pick_minorities()
        names = sorted({*names, *self._cluster.list_committee(self._random.choice(self._cluster.shards))})
        for name in names:
            resource.prlimit(self._cluster.processes[name].pid, resource.RLIMIT_FSIZE, (0, 0))
        processes = [self._cluster.processes.pop(name) for name in names]
        try:
            # A validator that has lost its quorum may have nothing more to write, so f+1 of the committee suffice.
            exit_count = len(names) - 2 * self._cluster.max_faulty_count
            self._cluster.wait_until(lambda: sum(p.poll() is not None for p in processes) >= exit_count, "exits")
            exit_codes = {process.poll() for process in processes} - {None}
            if exit_codes != {EXIT_CODE_IO_ERROR}:
                raise RuntimeError(f"expected exit code {EXIT_CODE_IO_ERROR} after a failed write, got {exit_codes}")
        finally:
            for process in processes:
                process.kill()
                process.communicate()
        self._cluster.start_processes(names)
        self._wait_for_progress()

    def run_byzantine_validators(self) -> None:
        names = self._pick_minorities()
        behaviors = self._random.sample(BEHAVIORS, len(BEHAVIORS))
        for assignment in (behaviors[:3], behaviors[3:], ["equivocate"]):
            self._cluster.kill_processes(names)
            for name in names:
                self._cluster.start_processes([name], "--behavior", assignment[get_shard(name) % len(assignment)])
            self._wait_for_progress()
            self._wait_for_progress()
            # A crash next to a Byzantine validator may stop the committee, but must cause no wrong answer.
            peers = self._pick_minorities(excluded=names)
            self._cluster.kill_processes(peers)
            time.sleep(MIN_STEP_DURATION_S)
            self._cluster.start_processes(peers)
            self._wait_for_progress()
        self._cluster.kill_processes(names)
        self._cluster.start_processes(names)

    def split_views(self) -> None:
        """Validators show their vertices and votes to only some peers, which may then sign different blocks."""
        self._run_behaviors(COMPOSING_BEHAVIORS)

    def waste_resources(self) -> None:
        self._run_behaviors(COSTLY_BEHAVIORS)

    def _run_behaviors(self, behaviors: list[str]) -> None:
        faulty = self._pick_minorities()
        for behavior in behaviors:
            self._cluster.kill_processes(faulty)
            self._cluster.start_processes(faulty, "--behavior", behavior)
            self._wait_for_progress()
            self._pause_briefly(excluded=faulty)
            self._wait_for_progress()
        self._cluster.kill_processes(faulty)
        self._cluster.start_processes(faulty)

    def rotate_faulty_validators(self) -> None:
        """The false messages of a validator that was repaired since must not add to those of the next faulty one."""
        first = self._pick_minorities()
        for names in (first, self._pick_minorities(excluded=first)):
            for options in (["--behavior", "mutate_messages"], []):
                self._cluster.kill_processes(names)
                self._cluster.start_processes(names, *options)
                self._wait_for_progress()
                self._wait_for_progress()

    def _get_large_bucket_owner(self) -> int:
        arguments = ("account", "show", LARGE_BUCKET_ACCOUNT, "--json", "--timeout", str(HANG_TIMEOUT_S))
        account = json.loads(self._cluster.require_command(*arguments))
        if account["bucket"] != LARGE_BUCKET:
            raise RuntimeError(f"expected {LARGE_BUCKET_ACCOUNT} in bucket {LARGE_BUCKET}, got {account['bucket']}")
        return int(account["shard"])

    @contextlib.contextmanager
    def _move_large_bucket(self) -> Iterator[tuple[list[str], list[str]]]:
        """Yields the source and destination committees once the plan is accepted, then waits for the new owner."""
        source = self._get_large_bucket_owner()
        shards = self._cluster.serving_shards
        destination = next((shard for shard in shards if shard > source), shards[0])

        def submit_plan() -> bool:
            arguments = ("plan", "submit", str(LARGE_BUCKET), "--to", str(destination), "--no-wait")
            return self._cluster.run_command(*arguments).returncode == 0

        def has_moved() -> bool:
            # The recorder aborts moves at random. While this one is in progress, a repeated plan is rejected.
            submit_plan()
            return self._get_large_bucket_owner() == destination

        self._cluster.wait_until(submit_plan, f"a plan for bucket {LARGE_BUCKET}")
        yield self._cluster.list_committee(source), self._cluster.list_committee(destination)
        self._cluster.wait_until(has_moved, f"bucket {LARGE_BUCKET} on shard {destination}")

    def _restart_repeatedly(self, names: list[str]) -> None:
        """The kills fall within the time for which backup exporters delay their flush, or a download lasts."""
        for _ in range(3):
            time.sleep(self._random.uniform(0.05, 0.5))
            self._cluster.kill_processes(names)
            self._cluster.start_processes(names)
            self._cluster.wait_until_ready(names)

    def interrupt_large_moves(self) -> None:
        """The validators with the lowest f+1 indexes export first, and a destination asks those for chunks first."""
        with self._move_large_bucket() as (source, _):
            self._cluster.send_signal(source[:1], signal.SIGSTOP)
        self._cluster.send_signal(source[:1], signal.SIGCONT)
        with self._move_large_bucket() as (source, _):
            self._restart_repeatedly(source)
        with self._move_large_bucket() as (_, destination):
            self._restart_repeatedly(destination)
        self._cluster.kill_processes(destination[:1])
        self._cluster.start_processes(destination[:1], "--behavior", "corrupt_snapshot")
        self._wait_for_progress()
        with self._move_large_bucket() as (source, destination):
            self._restart_repeatedly(source[1:2])
        self._cluster.kill_processes(source[:1] + destination)
        self._cluster.start_processes(source[:1] + destination)
        self._cluster.wait_until_ready(self._cluster.list_validators())
        # The downloaded tables serve a state sync, whose result must then agree with them in the next export.
        self._cluster.kill_processes(destination[:1])
        shutil.rmtree(self._cluster.get_data_directory(destination[0]))
        self._cluster.start_processes(destination[:1])
        self._cluster.wait_until_ready(destination[:1])
        self._cluster.kill_processes(destination[-1:])
        with self._move_large_bucket():
            self._wait_for_progress()
        self._cluster.start_processes(destination[-1:])
