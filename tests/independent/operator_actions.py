"""What operators do to a network under load: proposals, handovers, and added and retired shards."""

import contextlib
import json
import re
import shutil
import subprocess
import time
from collections.abc import Iterable
from typing import Any

from cluster import HANG_TIMEOUT_S, PLANNER, SHARD_COUNT, Cluster
from history import FeeChange, ViolationError
from recorder import Recorder
from relay import LOOPBACK
from restore_actions import RestoreOperator

TIMEOUT_OPTION = ("--timeout", str(HANG_TIMEOUT_S))
# They are so far apart that each gives another fee for every price of the workload.
FEES_BPS = [1000, 500, 1500]
UNAPPROVED_FEE_BPS = 5000
MIN_CHANNEL_BACKLOG_BYTES = 4096
DRAINED_SHARD = 1


class Operator(RestoreOperator):
    def __init__(self, cluster: Cluster, recorder: Recorder, seed: int) -> None:
        super().__init__(cluster, recorder, seed)
        self._proposal_count = 0
        self._handover_count = 0

    def _read_json(self, *arguments: str) -> Any:
        return json.loads(self._cluster.require_command(*arguments, "--json", *TIMEOUT_OPTION))

    def _create_proposal(self, changes: Iterable[str], approvers: Iterable[str]) -> str:
        """Returns the path of a proposal that the operator and the validators `approvers` have signed."""
        self._proposal_count += 1
        path = f"proposal-{self._proposal_count}.json"
        self._cluster.require_command("proposal", "create", path, *changes, *TIMEOUT_OPTION)
        keys = ["operator", *(str(self._cluster.get_key_path(name)) for name in approvers)]
        self._cluster.require_command("proposal", "approve", path, *(f"--key={key}" for key in keys))
        return path

    def _apply_proposal(self, *changes: str, new_validators: Iterable[str] = ()) -> None:
        quorum = self._random.sample(self._cluster.list_committee(0), 2 * self._cluster.max_faulty_count + 1)
        path = self._create_proposal(changes, [*quorum, *new_validators])
        self._cluster.require_command("proposal", "submit", path, *TIMEOUT_OPTION)

    def change_fee(self) -> None:
        """One proposal lacks an approval. The next is applied while a shard is down, and must reach it later."""
        cluster, changes = self._cluster, self._recorder.history.fee_changes
        approvers = cluster.list_committee(0)[: 2 * cluster.max_faulty_count]
        path = self._create_proposal([f"--set=fee_bps={UNAPPROVED_FEE_BPS}"], approvers)
        if "approvals by validators" not in cluster.run_command("proposal", "submit", path, *TIMEOUT_OPTION).stderr:
            raise ViolationError(f"{path} was not refused, although only {approvers} have approved it")
        stopped = cluster.list_committee(self._random.choice(cluster.shards[1:]))
        cluster.kill_processes(stopped)
        fee_bps, started_at = FEES_BPS[len(changes)], time.monotonic()
        self._apply_proposal(f"--set=fee_bps={fee_bps}")
        changes.append(FeeChange(fee_bps, started_at, time.monotonic()))
        cluster.start_processes(stopped)
        self._wait_for_progress()

    def fill_channels(self) -> None:
        """A proposal lowers the channels' limit, and a partition between two shards makes their channels reach it."""
        cluster, history = self._cluster, self._recorder.history
        original = self._read_json("proposal", "show")["settings"]["parameters"]["max_channel_backlog_bytes"]
        history.may_have_congestion = True
        self._apply_proposal(f"--set=max_channel_backlog_bytes={MIN_CHANNEL_BACKLOG_BYTES}")
        names, peers = map(cluster.list_committee, self._random.sample(cluster.serving_shards, 2))
        cluster.set_unreachable(names, peers)
        cluster.wait_until(
            lambda: any(cluster.read_metric(name, "mojave_overloaded_refusals_total") for name in names), "a refusal"
        )
        for _ in range(3):
            self._wait_for_progress()
        cluster.set_unreachable(names, [])
        self._apply_proposal(f"--set=max_channel_backlog_bytes={original}")

    def replace_members(self) -> None:
        """Each committee hands over while members that stay are killed. All later faults hit the new committees."""
        cluster, names = self._cluster, self._pick_minorities()
        self._handover_count += 1
        exchange, successors = f"exchange-{self._handover_count}", f"successors-{self._handover_count}"

        def start_party(log_name: str, command: str, *arguments: str) -> subprocess.Popen[bytes]:
            return cluster.spawn_command(
                f"{exchange}-{log_name}", "member", command, *arguments, "--exchange", exchange
            )

        def read_values(log_name: str, label: str, count: int) -> list[str]:
            path = cluster.directory / "logs" / f"{exchange}-{log_name}.log"
            pattern = re.compile(rf"^{label} +(\S+)\n", re.M)
            cluster.wait_until(lambda: len(pattern.findall(path.read_text())) >= count, f"{label} in {path}")
            return pattern.findall(path.read_text())

        def require_success(party: subprocess.Popen[bytes]) -> None:
            party.communicate(timeout=HANG_TIMEOUT_S)
            if party.returncode != 0:
                raise RuntimeError(f"{party.args!r} exited with {party.returncode}")

        ports = self._cluster.allocate_ports(len(names))
        addresses = [f"{name}={LOOPBACK}:{port}" for name, port in zip(names, ports, strict=True)]
        with contextlib.ExitStack() as stack:
            joining = start_party("join", "join", *addresses, "--directory", successors)
            stack.callback(joining.kill)
            options = ["--key", "operator", "--timeout", str(HANG_TIMEOUT_S)]
            operator = start_party("replace", "replace", *read_values("join", "candidate", len(names)), *options)
            stack.callback(operator.kill)
            digest, approvals = read_values("replace", "plan", 1)[0], []
            directories = {cluster.host_directories[name] for name in cluster.list_validators() if name not in names}
            for index, directory in enumerate(directories):
                if directory != cluster.directory:
                    shutil.copy(cluster.directory / "genesis.json", directory)
                approvals.append(
                    start_party(f"approve-{index}", "approve", "--directory", str(directory), "--plan", digest)
                )
                stack.callback(approvals[-1].kill)
            for party in (*approvals, joining):
                require_success(party)
            cluster.kill_processes(names)
            cluster.host_directories.update(dict.fromkeys(names, cluster.directory / successors))
            cluster.start_processes(names)
            for _ in range(3):
                time.sleep(self._random.uniform(0.05, 0.5))
                peers = self._pick_minorities()
                cluster.kill_processes(peers)
                cluster.start_processes(peers)
            require_success(operator)
        self._require_in_quorum(names)

    def add_shard(self) -> None:
        """A minority of every committee misses the addition, and every quorum needs it afterwards."""
        cluster, shard = self._cluster, SHARD_COUNT
        names, directory = cluster.list_committee(shard), cluster.directory / "added"
        (cluster.directory / "added.toml").write_text(f"first_shard = {shard}\n" + cluster.format_hosts(1))
        for command in (["keygen", "validators"], ["ceremony"], ["ceremony"]):
            for index in range(cluster.committee_size):
                options = ["--hosts=added.toml", f"--host=h{index}", f"--directory=added/h{index}"]
                # The first round of a ceremony ends while it waits for the files of other hosts.
                cluster.run_command(*command, *options, "--exchange=added/exchange")
        for name in names:
            cluster.host_directories[name] = next(directory.glob(f"*/validators/{name}")).parent.parent
        absent = self._pick_minorities()
        cluster.kill_processes(absent)
        self._apply_proposal("--add-shard=added.toml", "--exchange=added/exchange", new_validators=names)
        for name in names:
            shutil.copy(cluster.directory / "genesis.json", cluster.host_directories[name])
            cluster.require_command("host", "--directory", str(cluster.host_directories[name]), "--initialize")
        cluster.shards.append(shard)
        cluster.start_processes(names + absent)
        cluster.serving_shards.append(shard)
        self._require_in_quorum(absent)

    def drain_shard(self) -> None:
        """The planner empties the shard while validators restart. Later faults hit it until it retires."""
        cluster = self._cluster
        cluster.serving_shards.remove(DRAINED_SHARD)
        self._apply_proposal(f"--retire-shard={DRAINED_SHARD}")
        cluster.start_processes([PLANNER])
        self._restart_repeatedly(self._pick_minorities())
        cluster.wait_until(
            lambda: self._read_json("status")["shards"][DRAINED_SHARD]["bucket_count"] == 0, "an empty shard"
        )
        cluster.kill_processes([PLANNER])

    def retire_shard(self) -> None:
        cluster = self._cluster

        def has_retired() -> bool:
            self._wait_for_progress()
            return str(DRAINED_SHARD) in self._read_json("proposal", "show")["retired_shards"]

        cluster.wait_until(has_retired, f"the retirement of shard {DRAINED_SHARD}")
        self.verify_archive()
        self._recorder.wait_for_index()
        if DRAINED_SHARD in cluster.shards:
            cluster.kill_processes(cluster.list_committee(DRAINED_SHARD))
            cluster.shards.remove(DRAINED_SHARD)
        cluster.require_command("proposal", "install", *TIMEOUT_OPTION)
        self._wait_for_progress()
