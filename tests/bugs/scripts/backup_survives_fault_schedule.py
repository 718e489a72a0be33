"""Under load, a seeded schedule mixes archiver outages, a silent host, moves, a handover and a retirement.

The recovery point must then return to within 8 s. Every disk is deleted, and the restore must keep every payment that
the recovery point covered, with a balanced audit. SCHEDULE_SEED selects another schedule than the short one of CI.
"""

import json
import os
import random
import re
import shutil
import signal
import threading
import time
from collections.abc import Callable

from support.accounts import compute_bucket
from support.host_network import (
    Account,
    Host,
    HttpClient,
    Network,
    TransferLoad,
    describe_command,
    describe_result,
    encode_transfer,
)
from support.script import SETUP_TIMEOUT_S, print_step, report_result, wait_or_raise, wait_until

SEED = int(os.environ.get("SCHEDULE_SEED", "0"))
MAX_LAG_S = 8
ARCHIVER_PORT = 25000
RETIRING_SHARD = 2
# Validators keep their logs for about 40 s, so the longer outage ends in a checkpoint.
OUTAGE_DURATIONS_S = (3, 50) if SEED else (3,)
BUCKETS = [bucket for bucket in range(96) if bucket % 3 != RETIRING_SHARD]

generator = random.Random(SEED)
hosts: list[Host] = [0, 1, 2, 3]


def read_archiver_metrics(name: str) -> dict[int, float]:
    text = HttpClient(ARCHIVER_PORT, 6).call_raw("/metrics")[1].decode()
    samples = re.findall(rf'^mojave_archiver_{name}{{.*shard="(\d+)".*}} (\S+)', text, re.M)
    return {int(shard): float(value) for shard, value in samples}


def start_archiver() -> None:
    network.start_archiver("--metrics-listen", f"127.0.0.1:{ARCHIVER_PORT}")


def submit_plan(buckets: list[int], shard: int, *options: str) -> None:
    network.require_client_command("plan", "submit", *buckets, "--to", shard, "--timeout", SETUP_TIMEOUT_S, *options)


def move_buckets() -> None:
    submit_plan(generator.sample(BUCKETS, generator.randint(4, 32)), generator.randrange(2))


def hand_over_host() -> None:
    former_host = hosts.pop(generator.randrange(4))
    network.replace_host(former_host, "successor", hosts, 26100)
    network.stop_hosts([former_host])
    hosts.append("successor")


def retire_shard() -> None:
    network.apply_proposal("--retire-shard", RETIRING_SHARD, keys=[operator_key_path, *list_control_keys()])
    submit_plan([bucket for bucket in range(RETIRING_SHARD, 4096, 3) if bucket not in role_buckets], 0, "--no-wait")
    wait_or_raise(
        lambda: json.loads(network.require_client_command("proposal", "show", "--json"))["retired_shards"],
        "the retirement",
    )
    network.require_client_command("proposal", "install")
    network.distribute_genesis(hosts)
    list_validators = network.list_validators
    network.list_validators = lambda host: list_validators(host)[:RETIRING_SHARD]


def list_control_keys() -> list[str]:
    return [network.get_key_path(host, 0) for host in hosts]


def run_during_outage(run_operation: Callable[[], None]) -> None:
    network.kill_process(network.archiver)
    # A handover ends only once the new member has read its missing blocks from the archive.
    restart = threading.Timer(generator.choice(OUTAGE_DURATIONS_S), start_archiver)
    restart.start()
    run_operation()
    restart.join()


def run_with_silent_host(run_operation: Callable[[], None]) -> None:
    process_id = network.hosts[generator.choice(hosts)].pid
    os.killpg(process_id, signal.SIGSTOP)
    run_operation()
    time.sleep(generator.uniform(2, 8))
    os.killpg(process_id, signal.SIGCONT)
    assert network.wait_until_ready(hosts)


def run_without_fault(run_operation: Callable[[], None]) -> None:
    run_operation()


def pay_witness(senders: list[Account], witness: Account, settled_requests: list[str]) -> None:
    client = HttpClient(gateway.port, 10)
    while not load.is_stopping:
        requests = [sender.sign_request(encode_transfer(witness, 1)) for sender in random.sample(senders, 4)]
        results = zip(requests, client.submit_batch(requests, timeout_ms=5000), strict=True)
        settled_requests += [request for request, result in results if describe_result(result) == "settled"]
        time.sleep(0.1)


with Network(3, "[parameters]\nmax_concurrent_moves=4096\n") as network:
    operator_key_path = f"{network.directory}/keys/operator.key"
    start_archiver()
    assert network.start_hosts()
    # A shard with records would drain for the whole record retention.
    role_buckets = [compute_bucket(account.id) for account in (network.treasury, network.registrar)]
    submit_plan(sorted(set(role_buckets)), 0)
    gateway = network.start_server()
    (witness,) = network.open_accounts(gateway.client, BUCKETS[:1])
    accounts = network.open_accounts(gateway.client, BUCKETS, 10**6)
    load, settled_requests = TransferLoad(gateway.port, accounts, 1, 20, 0.1), []
    threading.Thread(target=pay_witness, args=(accounts, witness, settled_requests), daemon=True).start()

    schedule = [
        (run_during_outage, move_buckets),
        (run_with_silent_host, move_buckets),
        (generator.choice([run_during_outage, run_without_fault]), hand_over_host),
        (generator.choice([run_during_outage, run_without_fault]), retire_shard),
    ]
    generator.shuffle(schedule)
    for run_with_fault, operation in schedule:
        print_step(run_with_fault.__name__, operation.__name__)
        run_with_fault(operation)

    covered_count, ended_at = len(settled_requests), time.time()
    heights = {
        shard: max(network.read_metric(host, "mojave_certified_height", shard) for host in hosts) for shard in range(2)
    }

    def has_caught_up() -> bool:
        recovery_heights, lags_s = map(read_archiver_metrics, ("recovery_height", "recovery_lag_seconds"))
        is_covered = all(recovery_heights.get(shard, 0) >= height for shard, height in heights.items())
        return is_covered and len(lags_s) == 3 and max(lags_s.values()) <= MAX_LAG_S

    if not wait_until(has_caught_up):
        report_result(False, f"the recovery point stays behind: {read_archiver_metrics('recovery_lag_seconds')}")
    print_step(f"the recovery point covers {covered_count} payments after {time.time() - ended_at:.1f} s")
    network.kill_process(network.archiver)
    network.kill_hosts()
    network.kill_process(gateway)
    load.stop()
    for host in hosts:
        network.delete_data(host)
        for name in os.listdir(directory := f"{network.get_host_directory(host)}/validators"):
            if name.startswith(f"{RETIRING_SHARD}-"):
                shutil.rmtree(f"{directory}/{name}")
    result = network.run_restore("--max-discarded-blocks", 10000, hosts=hosts)
    print_step("plan:", describe_command(result))
    if result.returncode != 0:
        report_result(False, "the restore has failed")
    start_archiver()
    assert network.start_hosts(hosts)
    balance = network.start_server().client.get_balance(witness)
    audit = network.run_client_command("audit")
    report_result(
        covered_count > 0 and balance >= covered_count and audit.returncode == 0,
        f"seed {SEED}: expected at least {covered_count} payments, got {balance}; the audit exits with "
        f"{audit.returncode}",
    )
