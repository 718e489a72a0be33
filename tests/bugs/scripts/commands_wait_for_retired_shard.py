"""`mojave balances` and `mojave statement --until` wait for a retired shard unless their genesis.json lists the
retirement.

The commands use the genesis.json that `proposal submit` has updated. The control first runs `proposal install` there.
"""

import json
import os
import shutil
import signal
from pathlib import Path

from support.localnet import Deployment, fetch_json, run_scenario
from support.script import IS_CONTROL, SETUP_TIMEOUT_S, get_time_ms, wait_or_raise


def apply_proposal(deployment: Deployment, name: str, *options: object) -> None:
    deployment.run_command("proposal", "create", name, *options)
    for key in [
        "operator",
        *(deployment.network_directory / f"validators/0-{index}/validator.key" for index in range(3)),
    ]:
        deployment.run_command("proposal", "approve", name, "--key", key)
    deployment.run_command("proposal", "submit", name, "--timeout", SETUP_TIMEOUT_S)


def pause_shard(shard: int) -> None:
    """The script has its own PID namespace."""
    paths = [path for path in Path("/proc").glob("[0-9]*/cmdline") if f"validators/{shard}-" in path.read_text()]
    assert len(paths) == 4, paths
    for path in paths:
        os.kill(int(path.parent.name), signal.SIGSTOP)


def run_test(deployment: Deployment) -> tuple[bool, str]:
    deployment.start_network("--no-indexer")
    database, genesis_path = deployment.directory / "index.sqlite", deployment.network_directory / "genesis.json"
    apply_proposal(deployment, "moves.json", "--set", "max_concurrent_moves=4096")
    apply_proposal(deployment, "retire.json", "--retire-shard", 1)
    client_directory = deployment.directory / "accounting"
    client_directory.mkdir()
    shutil.copy(genesis_path, client_directory)
    indexer = deployment.start_service("indexer", "indexer", "--database", database, network=client_directory)
    deployment.run_command("plan", "submit", *range(1, 4096, 2), "--to", 0, "--no-wait", "--timeout", SETUP_TIMEOUT_S)
    wait_or_raise(lambda: json.loads(genesis_path.read_text())["governance"].get("retired_shards"), "the retirement")
    wait_or_raise(lambda: fetch_json(f"{indexer.url}/ready")[0] == 200, "the indexer")
    retired_ms = get_time_ms()
    wait_or_raise(lambda: fetch_json(f"{indexer.url}/v1/balances?time_ms={retired_ms}")[0] == 200, "its last blocks")
    # A retired shard may still make a block, whose time would end the commands' wait.
    pause_shard(1)
    [wallet] = deployment.open_wallets(1, 1000)
    time_ms = get_time_ms()
    if IS_CONTROL:
        deployment.run_command("proposal", "install", network=client_directory)
    wait_or_raise(lambda: fetch_json(f"{indexer.url}/v1/balances?time_ms={time_ms}")[0] == 200, "final balances")
    exit_codes = []
    for arguments in (("balances", "--at-ms", time_ms), ("statement", wallet.account, "--until-ms", time_ms)):
        options = ("--database", database)
        result = deployment.run_command(*arguments, *options, "--timeout", 10, check=False, network=client_directory)
        exit_codes.append(result.returncode)
        print(f"mojave {arguments[0]}: exit code {result.returncode}, {result.stderr.strip()}")
    return any(exit_codes), f"balances and statement exit with {exit_codes}; /v1/balances has status 200"


run_scenario(run_test)
