"""`mojave indexer restore` reports a failed disk if the index was moved away while a SQL client has it open.

The control closes the SQL client before the file is moved.
"""

import sqlite3
import time

import mojave_ledger as mojave

from support.localnet import Deployment, fetch_json, run_scenario
from support.script import IS_CONTROL, get_time_ms, wait_or_raise


def run_test(deployment: Deployment) -> tuple[bool, str]:
    deployment.start_network("--no-indexer")
    database, backup = deployment.directory / "index.sqlite", deployment.directory / "backup.sqlite"
    indexer = deployment.start_service("indexer", "indexer", "--database", database)
    wallets = deployment.open_wallets(300, 1000)
    wait_or_raise(lambda: fetch_json(f"{indexer.url}/v1/index")[1].get("entry_count") == 1200, "the index")
    deployment.run_command("indexer", "backup", backup, "--database", database)
    client = sqlite3.connect(database)
    print("the SQL client counts", client.execute("SELECT count(*) FROM entries").fetchall())
    deployment.settle_operations(deployment.treasury, [mojave.Transfer(wallet.account, 1) for wallet in wallets])
    wait_or_raise(lambda: fetch_json(f"{indexer.url}/v1/index")[1].get("entry_count") == 1800, "the index")
    deployment.stop_process(indexer)
    if IS_CONTROL:
        client.close()
    database.rename(deployment.directory / "damaged.sqlite")
    exit_codes = []
    while len(exit_codes) < 3 and 0 not in exit_codes:
        result = deployment.run_command("indexer", "restore", backup, "--database", database, check=False)
        exit_codes.append(result.returncode)
        print(f"restore: exit code {result.returncode}, {result.stdout}{result.stderr}".strip())
    indexer = deployment.start_service("indexer", "indexer", "--database", database, should_wait=False)
    url = f"{indexer.url}/v1/accounts/{wallets[0].account}/statement?until_ms={get_time_ms()}"
    wait_or_raise(lambda: indexer.poll() is not None or fetch_json(url)[0] == 200, "a statement or the indexer's exit")
    time.sleep(1)
    has_bug = exit_codes != [0] or indexer.poll() is not None
    return has_bug, f"restore exited with {exit_codes}, and the indexer with {indexer.poll()} (None: still running)"


run_scenario(run_test)
