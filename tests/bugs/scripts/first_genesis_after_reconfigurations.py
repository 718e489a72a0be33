"""Commands and services with the first genesis.json must answer rightly after every kind of reconfiguration.

Shard 3 is added, shard 2 retires, shards 0 and 3 replace a member, a validator of shard 1 changes its address, and the
operator's and the planner's keys are replaced. The new operator key issues all credentials. Each run of a command and
each start of a service gets a directory with only the first genesis.json. They run with all shards, and with each
shard down. A command may fail only for a stopped shard that it needs, and must then name it.

The control gives them the current genesis.json.
"""

import json
import os
import re
import shlex
import shutil
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import mojave_ledger as mojave

from support.accounts import BUCKET_COUNT, compute_bucket
from support.real_network import FAST_DRAIN_PARAMETERS, Network, fetch_json
from support.script import (
    IS_CONTROL,
    SETUP_TIMEOUT_S,
    get_time_ms,
    print_step,
    require,
    run_script,
    wait_or_raise,
    wait_until,
)

# The shard of genesis whose buckets each live shard has.
GENESIS_SHARDS = {0: 0, 1: 1, 3: 2}
ALL_SHARDS = frozenset(GENESIS_SHARDS)
# For a command that needs a stopped shard.
FAILURE_TIMEOUT_S = 15
READY_PORTS = {"gateway8640": 8640, "indexer8641": 8641, "archiver": 8700, "planner": 8701}


@dataclass
class Case:
    command: str
    needed_shards: frozenset[int]
    expected_pattern: str


def create_directory(network: Network) -> str:
    directory = tempfile.mkdtemp(dir=network.root)
    source = "operator/genesis.json" if IS_CONTROL else "first-genesis.json"
    shutil.copy(f"{network.root}/{source}", f"{directory}/genesis.json")
    os.symlink(f"{network.root}/operator/keys", f"{directory}/keys")
    os.symlink(f"{network.root}/services/credential.key", f"{directory}/credential.key")
    return directory


def run_case(network: Network, case: Case, stopped_shard: int | None) -> str | None:
    """Returns the description of a wrong result."""
    may_fail = stopped_shard in case.needed_shards
    timeout_s = FAILURE_TIMEOUT_S if may_fail else 120
    arguments = shlex.split(case.command.replace("TIMEOUT", str(timeout_s)))
    options = [] if arguments[0] == "indexer" else ["--timeout", timeout_s]
    started_at = time.monotonic()
    try:
        result = network.run_command(*arguments, *options, directory=create_directory(network))
    except subprocess.TimeoutExpired:
        return f"`{case.command}` hangs with shard {stopped_shard} down"
    if (duration_s := time.monotonic() - started_at) > 2 * FAILURE_TIMEOUT_S:
        print_step(f"`{case.command}` took {duration_s:.0f} s")
    if result.returncode == 0:
        is_correct = re.search(case.expected_pattern, result.stdout, re.S)
    else:
        is_correct = may_fail and re.search(rf"error: .*shards? \[?{stopped_shard}\b", result.stdout)
    description = f"`{case.command}` with shard {stopped_shard} down: {result.returncode}, {result.stdout[-400:]!r}"
    return None if is_correct else description


def open_account(network: Network, ledger: mojave.Ledger, name: str, shard: int) -> mojave.Signer:
    signer = mojave.Signer()
    while compute_bucket(bytes.fromhex(signer.account)) % len(GENESIS_SHARDS) != GENESIS_SHARDS[shard]:
        signer = mojave.Signer()
    path = Path(shutil.copy("operator/keys/treasury.key", f"operator/keys/{name}.key"))
    document = json.loads(path.read_text()) | {"account": signer.account, "secret_key": signer.key.seed.hex()}
    if "public_key" in document:
        document["public_key"] = signer.key.public_key
    path.write_text(json.dumps(document))
    opening = mojave.OpenControlledAccount(
        signer.account, signer.key.public_key, network.treasury.account, mojave.Restrictions()
    )
    for operation in (opening, mojave.Transfer(signer.account, 7777 if name.startswith("idle") else 10**6)):
        require(ledger.submit(ledger.sign(network.treasury, operation)).status == "settled", f"cannot open {name}")
    return signer


def reconfigure_network(network: Network) -> None:
    require(network.wait_until_ready(network.add_shard()), "the added shard did not start")
    network.apply_proposal("--retire-shard", 2)
    buckets = range(2, BUCKET_COUNT, len(GENESIS_SHARDS))
    network.run_checked("plan", "submit", *buckets, "--to", 3, "--timeout", SETUP_TIMEOUT_S)
    require(network.wait_until_retired(2), "shard 2 did not retire")
    wait_or_raise(lambda: fetch_json(8641, "/v1/balances?time_ms=" + str(get_time_ms()))[0] == 200, "the index")
    network.run_checked("archive", "verify", "--archive", "archive", "--shard", 2, "--wait", SETUP_TIMEOUT_S)
    for host in network.list_hosts(2):
        network.kill_process(host)
    network.directories = {name: host for name, host in network.directories.items() if not name.startswith("2-")}
    print_step("shard 3 has replaced shard 2")
    network.complete_handover(["0-3", "3-3"])
    network.announce_address("1-0")
    for role in ("new-operator", "new-planner"):
        network.run_setup("keygen", "role", f"operator/keys/{role}.key")
    network.apply_proposal(
        "--operator-keys=new-operator",
        "--planner-key=new-planner",
        extra_keys=["new-operator", "new-planner"],
        options=["--credential", "services/credential.key"],
    )
    for name, options in (("credential", []), ("archiver", ["--archiver"])):
        os.remove(f"{network.root}/services/{name}.key")
        network.run_checked(
            "credential", "issue", name, "--from", "new-operator", *options, "--output", f"services/{name}.key"
        )
    require(network.wait_until_ready(), "the validators did not become ready")


def restart_services(network: Network) -> None:
    for name in READY_PORTS.keys() & network.processes.keys():
        network.kill_process(name)
    network.start_archiver(create_directory(network))
    network.start_planner("new-planner", create_directory(network))
    archive = ("--archive", f"{network.root}/archive")
    network.start_server("indexer", 8641, "--database", "index.sqlite", *archive, directory=create_directory(network))
    network.start_server("gateway", 8640, "--database", "index.sqlite", directory=create_directory(network))


def list_account_cases(shard: int, phase: int, treasury_shard: int, time_ms: int) -> list[Case]:
    own, seller, buyer = frozenset([shard]), f"seller{shard}", f"buyer{shard}"
    index, seat = "--database index.sqlite", 10 * (phase + 1)
    proof = json.loads(Path(f"proof{shard}.json").read_text())
    request_id = proof["request"]["key"]["id"]
    return [
        Case(f"account show idle{shard}", own, r"\b7777\b"),
        Case(f"transfer --from {buyer} --to {seller} --amount 1", own, "settled"),
        Case(f"transfer --from {buyer} --file payout{shard}.csv --batch phase{phase}", own, "paid +1 of 1"),
        Case(f"funds hold --from {buyer} --to {seller} --amount 1 --until-ms {time_ms + 3_600_000}", own, "settled"),
        Case(f"funds show idle{shard}", own, ""),
        Case(f"control show idle{shard}", own, "controller"),
        Case(f"control debit {buyer} --from treasury --amount 1", own | {treasury_shard}, "settled"),
        Case(f"ticket issue --from {seller} --event {phase + 2} --count 5 --price 10", own, "settled"),
        Case(f"ticket buy {seller}/1 --from {buyer} --seats {seat} --max-total 10", own, "settled"),
        Case(f"cart --from {buyer} 'buy {seller}/1 --seats {seat + 1} --max-total 10'", own, "settled"),
        Case(f"ticket show {buyer}", own, r"/1/1\b"),
        Case(f"ticket show-event {seller}/1", own, r"\b100\b"),
        Case(f"ticket show-sale {seller}/1", own, ""),
        Case(f"ticket show-limits {seller}/1", own, ""),
        Case(f"ticket show-availability {seller}/1", own, ""),
        Case(f"ticket token {seller}/1/1 --from {buyer} --scanner {seller}", own, "[0-9a-f]{128}"),
        Case(f"request {buyer} {request_id}", own, "settled"),
        Case(f"verify proof{shard}.json", frozenset(), "The proof is valid"),
        Case(f"statement idle{shard} {index} --until-ms {time_ms}", frozenset(), r"\b7777\b"),
        Case(f"statement idle{shard} {index}", own, r"\b7777\b"),
        Case(f"archive verify --archive archive --shard {shard} --wait TIMEOUT", own, f"Shard {shard}: complete"),
    ]


def list_network_cases(phase: int, time_ms: int) -> list[Case]:
    control, offline = frozenset([0]), frozenset[int]()
    return [
        Case("status", ALL_SHARDS, r"\n +2 +retired\n +3 +[34]/4"),
        Case("audit --accounts", ALL_SHARDS, "Balanced"),
        Case(f"balances --at-ms {time_ms} --database index.sqlite", offline, r"(,7777\n.*){3}"),
        Case("plan show", control, r"loads/s +\[\d+, \d+, 0, \d+\]"),
        Case("plan preview 0 --to 3 --from new-operator", control, ""),
        Case("plan pause --from new-operator", control, ""),
        Case("protocol show", control, ""),
        Case("proposal show", control, "added +shard 3.*shard 2"),
        Case("proposal install", control, "installed"),
        Case(f"proposal create unused{phase}.json --set fee_bps=1", control, "fee_bps"),
        Case("proposal approve approved.json --key new-operator", offline, "approved"),
        Case("member status", ALL_SHARDS, r"\n +3-3 "),
        Case(f"credential issue other --from new-operator --output other{phase}.key", offline, "other"),
        Case("credential show services/credential.key", offline, "credential"),
        Case(f"credential revoke revoked{phase}.key --from new-operator", control, "revoked"),
        Case(f"indexer backup backup{phase}.sqlite --database index.sqlite", offline, "copied"),
        Case("archive verify --archive archive --shard 2", offline, "Shard 2: complete"),
    ]


def check_servers(network: Network, accounts: dict[str, mojave.Signer], stopped_shard: int | None) -> list[str]:
    failures = []
    for port in (8640, 8641):
        ledger = network.connect_ledger(port, timeout_s=120)
        for shard in ALL_SHARDS - {stopped_shard}:
            transfer = ledger.sign(accounts[f"buyer{shard}"], mojave.Transfer(accounts[f"seller{shard}"].account, 1))
            try:
                actual = (ledger.submit(transfer).status, ledger.get_account(accounts[f"idle{shard}"].account).balance)
            except mojave.LedgerError as error:
                actual = error
            if actual != ("settled", 7777):
                failures.append(f"port {port} for shard {shard} with shard {stopped_shard} down: {actual!r}")
    return failures


def list_unready_services() -> list[str]:
    return [name for name, port in READY_PORTS.items() if fetch_json(port, "/ready")[0] != 200]


def main() -> tuple[bool, str]:
    with Network(shard_count=3, host_count=12, parameters=FAST_DRAIN_PARAMETERS) as network:
        os.chdir(network.root)
        require(all(len(os.listdir(f"{host}/validators")) == 1 for host in network.list_hosts()), "shards share a host")
        network.start_hosts()
        network.start_archiver()
        network.start_server("indexer", 8641, "--database", "index.sqlite", "--archive", f"{network.root}/archive")
        reconfigure_network(network)
        operator = ("--from", "new-operator", "--credential", "services/credential.key")
        # The accounts must stay on their shards.
        network.run_checked("plan", "pause", *operator)
        network.run_checked("proposal", "create", "approved.json", "--set", "fee_bps=2", *operator[2:])
        ledger = network.connect_ledger(8641)
        names = [(f"{role}{shard}", shard) for role in ("seller", "buyer", "idle") for shard in ALL_SHARDS]
        accounts = {name: open_account(network, ledger, name, shard) for name, shard in names}
        for shard in ALL_SHARDS:
            Path(f"payout{shard}.csv").write_text(f"to,amount\n{accounts[f'seller{shard}'].account},1\n")
            for command in (
                f"ticket issue --from seller{shard} --event 1 --count 100 --price 10",
                f"ticket buy seller{shard}/1 --from buyer{shard} --seats 1 --max-total 10 --proof proof{shard}.json",
            ):
                network.run_checked(*command.split(), *operator[2:], "--timeout", SETUP_TIMEOUT_S)
        time_ms = get_time_ms()
        wait_or_raise(lambda: fetch_json(8641, f"/v1/balances?time_ms={time_ms}")[0] == 200, "the index")
        treasury_shard = sorted(ALL_SHARDS)[compute_bucket(bytes.fromhex(network.treasury.account)) % 3]

        failures, case_count = [], 0
        for phase, stopped_shard in enumerate([None, *sorted(ALL_SHARDS)]):
            print_step(f"shard {stopped_shard} is down")
            network.run_checked("credential", "issue", "revoked", *operator, "--output", f"revoked{phase}.key")
            stopped_hosts = [] if stopped_shard is None else network.list_hosts(stopped_shard)
            for host in stopped_hosts:
                network.kill_process(host)
            restart_services(network)
            cases = list_network_cases(phase, time_ms)
            cases += [
                case for shard in ALL_SHARDS for case in list_account_cases(shard, phase, treasury_shard, time_ms)
            ]
            with ThreadPoolExecutor(len(cases)) as pool:
                results = [pool.submit(run_case, network, case, stopped_shard) for case in cases]
                failures += check_servers(network, accounts, stopped_shard)
            failures += [result.result() for result in results if result.result()]
            case_count += len(cases)
            for host in stopped_hosts:
                network.start_host(host)
            require(network.wait_until_ready(), "the validators did not become ready")
            exited_names = [name for name in READY_PORTS if network.processes[name].poll() is not None]
            if exited_names or not wait_until(lambda: not list_unready_services()):
                for name in exited_names or list_unready_services():
                    failures.append(f"{name} after shard {stopped_shard} was down: {network.read_log(name)[-400:]!r}")
                break
        print(*failures, sep="\n")
        return not failures, f"{len(failures)} wrong results of {case_count} commands and the services: {failures[:1]}"


run_script(main)
