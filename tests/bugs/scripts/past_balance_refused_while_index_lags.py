"""A final past balance, and `mojave statement --until`, are refused while the index lags, although both are final.

The control keeps the indexer running.
"""

import time

import mojave_ledger as mojave

from support.localnet import Deployment, fetch_json, run_scenario
from support.script import IS_CONTROL, SETUP_TIMEOUT_S, get_time_ms, require, wait_or_raise


def run_test(deployment: Deployment) -> tuple[bool, str]:
    deployment.start_network("--no-indexer")
    database = deployment.directory / "index.sqlite"
    indexer = deployment.start_service("indexer", "indexer", "--database", database)
    gateway = deployment.start_service("gateway", "gateway", "--database", database)
    [wallet] = deployment.open_wallets(1, 1000)
    time.sleep(0.5)
    time_ms, ledger = get_time_ms(), mojave.Ledger(gateway.url, deployment.network, SETUP_TIMEOUT_S)
    wait_or_raise(lambda: fetch_json(f"{gateway.url}/v1/balances?time_ms={time_ms}")[0] == 200, "the index")
    require(
        ledger.get_past_balance(wallet.account, time_ms) == 1000, "the past balance is not 1000 while the indexer runs"
    )
    if not IS_CONTROL:
        deployment.stop_process(indexer)
    deployment.settle_operations(wallet, [mojave.Transfer(deployment.treasury.account, 1)])
    time.sleep(13)
    statuses = {}
    for path in (
        f"/v1/accounts/{wallet.account}/statement?until_ms={time_ms}",
        f"/v1/balances?time_ms={time_ms}",
        f"/v1/accounts/{wallet.account}/balance?time_ms={time_ms}",
    ):
        statuses[path], body = fetch_json(gateway.url + path)
        print(statuses[path], path, body.get("error", {}).get("message", ""))
    exit_codes = []
    for arguments in (("balances", "--at-ms", time_ms), ("statement", wallet.account, "--until-ms", time_ms)):
        result = deployment.run_command(*arguments, "--database", database, "--timeout", 5, check=False)
        exit_codes.append(result.returncode)
        print(f"mojave {arguments[0]}: exit code {result.returncode}, {result.stderr.strip()}")
    has_bug = set(statuses.values()) != {200} or any(exit_codes)
    return (
        has_bug,
        f"statement, balances and past balance have the statuses "
        f"{list(statuses.values())}; the commands exit with {exit_codes}",
    )


run_scenario(run_test)
