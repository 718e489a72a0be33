"""Runs `mojave audit` on correct ledgers under load, with skewed clocks and with a stalled channel."""

import concurrent.futures
import contextlib
import itertools
import json
import shutil
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from deployment import EXECUTABLE, HOSTS, Deployment, fetch_text, wait_until
from test_validator_alerts import build_load_line, fake_clock, prepare_workload

AUDIT_COUNT = 20
SALE_WORKLOAD = """name = "sale"
seed = 1
network = { shards = 3, validators_per_shard = 4 }
parameters = { fee_bps = 300 }
population = { wallets = 5000, initial_balance = 1_000_000_000, zipf_exponent = 0.0 }
promoters = [{ name = "tour", accounts = 12, tickets = 200_000, placement = "hashed", extra_state_bytes = 0 }]
[[phases]]
duration_s = 600
rate_start = 1000
rate_end = 1000
promoter_share_start = { tour = 0.5 }
promoter_share_end = { tour = 0.5 }
promoter_mix = { purchase = 1 }
background_mix = { transfer = 2, resale = 1, ticket_transfer = 1 }
"""


def start_shard(deployment: Deployment, shard: int, options: str, variables: dict[str, str] | None = None) -> None:
    for host in HOSTS:
        directory = next((deployment.root / f"h{host}/validators").glob(f"{shard}-*"))
        line = (
            f"validator --key {directory}/validator.key --data-directory {directory}/data {options} "
            f"--genesis-store h{host}/genesis-stores/{shard} "
            f"--metrics-listen {deployment.list_validator_addresses(host)[shard]}"
        )
        deployment.start_process(f"v{shard}-{host}", [EXECUTABLE, *line.split()], variables)


def wait_until_ready(deployment: Deployment) -> None:
    addresses = [address for host in HOSTS for address in deployment.list_validator_addresses(host)]
    wait_until("all are ready", lambda: all(fetch_text(f"http://{address}/ready") for address in addresses))


def run_json_command(deployment: Deployment, line: str) -> Any:
    """Fails unless the command exits with 0."""
    return json.loads(deployment.run_command(f"{line} --network h1 --json"))


@contextlib.contextmanager
def run_overlapping_moves(deployment: Deployment, shard_count: int) -> Iterator[None]:
    should_stop = threading.Event()

    def move_buckets() -> None:
        for bucket in itertools.takewhile(lambda _: not should_stop.is_set(), itertools.count()):
            line = f"plan submit {bucket} --to {(bucket + 1) % shard_count} --no-wait --network h1"
            # A plan is rejected while too many moves are in progress.
            deployment.run_command(line, check=False)

    with concurrent.futures.ThreadPoolExecutor() as executor:
        moves = executor.submit(move_buckets)
        try:
            yield
        finally:
            should_stop.set()
        moves.result()


def test_audit_balances_during_a_sale_with_fees_royalties_moves_and_clock_skew(deployment: Deployment) -> None:
    (deployment.root / "w.toml").write_text(SALE_WORKLOAD)
    prepare_workload(deployment, shard_count=3)
    late_clock = fake_clock(deployment)
    (deployment.root / "offset").write_text("-3")
    options = "--genesis h1/genesis.json --emulate-link 100,5,0 --archive-retention-s 10"
    for shard in range(3):
        start_shard(deployment, shard, options, late_clock if shard == 1 else None)
    wait_until_ready(deployment)
    deployment.start_process("load", [EXECUTABLE, *build_load_line().split()])
    wait_until("the sale runs", lambda: run_json_command(deployment, "status")["shards"][0]["height"] > 50)
    with run_overlapping_moves(deployment, 3):
        reports = [run_json_command(deployment, "audit") for _ in range(AUDIT_COUNT)]
    assert any(report["channels"] for report in reports), "no audit saw value in flight"
    assert any(int(report["moving"]["money"]) for report in reports), "no audit saw a bucket between its owners"
    assert reports[0]["epoch"] < reports[-1]["epoch"], "no bucket moved between the audits"


def test_audit_sums_accounts_of_a_distant_network_while_buckets_move(deployment: Deployment) -> None:
    deployment.create_network(2)
    for shard in range(2):
        start_shard(deployment, shard, "--genesis h1/genesis.json --emulate-link 200,0,0")
    wait_until_ready(deployment)
    with run_overlapping_moves(deployment, 2):
        wait_until("a bucket has moved", lambda: run_json_command(deployment, "audit")["epoch"] > 0)
        for _ in range(3):
            report = run_json_command(deployment, "audit --accounts --timeout 100")
            assert all(shard["accounts"]["held"] == shard["totals"]["held"] for shard in report["shards"])


def write_genesis_without_other_shards(deployment: Deployment, shard: int) -> Path:
    """Gives the validators of every other shard an address at which nothing listens."""
    genesis = json.loads((deployment.root / "h1/genesis.json").read_text())
    for committee in genesis["committees"][:shard] + genesis["committees"][shard + 1 :]:
        for index, validator in enumerate(committee["validators"]):
            validator["address"] = f"{deployment.subnet}.99:{7000 + index}"
    path = deployment.root / f"genesis-{shard}.json"
    path.write_text(json.dumps(genesis))
    return path


def test_audit_balances_while_a_channel_is_stalled_for_longer_than_blocks_are_kept(deployment: Deployment) -> None:
    deployment.create_network(2, "[parameters]\nsnapshot_interval_ms = 300")
    for shard in range(2):
        path = write_genesis_without_other_shards(deployment, shard)
        start_shard(deployment, shard, f"--genesis {path} --archive-retention-s 1")
    wait_until_ready(deployment)
    # The lowest bit of an id flips that of its bucket, and so its shard.
    treasury = run_json_command(deployment, "account show treasury")
    recipient = f"{int(treasury['account'], 16) ^ 1:032x}"
    line = f"transfer --network h1 --from treasury --to {recipient} --amount 77 --timeout 5"
    deployment.run_command(line, check=False)

    for _ in range(5):
        for _ in range(20):
            deployment.run_command("transfer --network h1 --from treasury --to treasury --amount 1")
        report = run_json_command(deployment, "audit --accounts")
        assert int(report["in_flight"]["money"]) == 77
        assert [int(channel["value"]["money"]) for channel in report["channels"]] == [77]


def test_audit_finds_created_money_beside_a_stall_of_the_same_amount_under_protocol_3(deployment: Deployment) -> None:
    deployment.create_network(2, "protocol_version = 3\n[parameters]\nsnapshot_interval_ms = 300")

    def start_shards(genesis_paths: list[Path]) -> None:
        for shard, path in enumerate(genesis_paths):
            start_shard(deployment, shard, f"--genesis {path} --archive-retention-s 1")
        wait_until_ready(deployment)

    for host in HOSTS:
        shutil.copytree(deployment.root / f"h{host}/validators", deployment.root / f"old{host}")
    start_shards([deployment.root / "h1/genesis.json"] * 2)
    treasury = run_json_command(deployment, "account show treasury")
    for recipient in (f"recipient-{index}" for index in itertools.count()):
        run_json_command(deployment, f"account open {recipient}")
        if run_json_command(deployment, f"account show {recipient}")["shard"] != treasury["shard"]:
            break
    transfer = f"transfer --network h1 --from treasury --to {recipient} --amount 1000"
    deployment.run_command(transfer)
    for name in list(deployment.processes):
        deployment.kill_process(name)
    for host in HOSTS:
        directory = next((deployment.root / f"h{host}/validators").glob(f"{treasury['shard']}-*"))
        shutil.rmtree(directory)
        shutil.copytree(deployment.root / f"old{host}" / directory.name, directory)

    start_shards([write_genesis_without_other_shards(deployment, shard) for shard in range(2)])
    deployment.run_command(f"{transfer} --timeout 5", check=False)
    report = json.loads(deployment.run_command("audit --network h1 --json", check=False))
    assert int(report["in_flight"]["money"]) == 0
    assert int(report["missing"]["money"]) or report["broken_channels"], report
