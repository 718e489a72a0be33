"""A gateway caches a list of balances, and its index is then restored from a backup that lacks the list's snapshot.

The list must stay the same. The control restarts the indexer without the restore.
"""

import sqlite3
import time
from contextlib import closing

import mojave_ledger as mojave

from support.localnet import Deployment, run_scenario
from support.script import IS_CONTROL, SETUP_TIMEOUT_S, get_time_ms, wait_or_raise

# The indexer takes a snapshot of the balances every eighth of the retention.
RETENTION_DAYS = 40 / 86400


def run_test(deployment: Deployment) -> tuple[bool, str]:
    deployment.start_network("--no-indexer")
    database, backup = deployment.directory / "index.sqlite", deployment.directory / "backup.sqlite"
    indexer = deployment.start_service("indexer", "indexer", "--database", database)
    gateway = deployment.start_service("gateway", "gateway", "--database", database)
    deployment.run_command("indexer", "backup", backup, "--database", database)
    [wallet, *_] = deployment.open_wallets(50, 1000)

    def restart_indexer(*options: object, restores: bool = False) -> None:
        nonlocal indexer
        deployment.stop_process(indexer)
        if restores:
            deployment.run_command("indexer", "restore", backup, "--database", database)
        indexer = deployment.start_service("indexer", "indexer", "--database", database, *options, port=indexer.port)

    def has_snapshot() -> bool:
        deployment.settle_operations(wallet, [mojave.Transfer(wallet.account, 1)])
        with closing(sqlite3.connect(f"file:{database}?mode=ro", uri=True)) as connection:
            return bool(connection.execute("SELECT 1 FROM balance_snapshots").fetchall())

    restart_indexer("--retention-days", RETENTION_DAYS)
    wait_or_raise(has_snapshot, "a snapshot of the balances")
    restart_indexer()
    time.sleep(0.5)
    time_ms, ledger = get_time_ms(), mojave.Ledger(gateway.url, deployment.network, SETUP_TIMEOUT_S)
    expected = list(ledger.list_balances(time_ms))
    restart_indexer(restores=not IS_CONTROL)
    actual = list(ledger.list_balances(time_ms))
    return actual != expected, f"the list has {len(actual)} of {len(expected)} rows"


run_scenario(run_test)
