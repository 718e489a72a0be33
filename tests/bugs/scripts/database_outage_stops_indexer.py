"""An indexer must keep running while PostgreSQL is down, and then index every entry once.

The control does not stop the server.
"""

import mojave_ledger as mojave

from support.localnet import Deployment, fetch_json, run_scenario
from support.script import IS_CONTROL, SETUP_TIMEOUT_S, wait_or_raise, wait_until

TRANSFER_COUNT = 200


def run_case(deployment: Deployment) -> tuple[bool, str]:
    deployment.start_network("--no-indexer")
    postgres = deployment.start_postgres()
    indexer = deployment.start_service("indexer", "indexer", "--database", postgres.url)
    [wallet] = deployment.open_wallets(1, 0)
    wait_or_raise(postgres.count_entries, "the first entries")
    if not IS_CONTROL:
        postgres.run_tool("pg_ctl", "stop", "-D", "data", "-m", "immediate")
    deployment.settle_operations(deployment.treasury, [mojave.Transfer(wallet.account, 1)] * TRANSFER_COUNT)
    if not IS_CONTROL:
        wait_or_raise(
            lambda: indexer.poll() is not None or indexer.log_path.read_text().count("; retrying") >= 2, "two failures"
        )
        postgres.run_tool("pg_ctl", "restart", "-D", "data", "-l", "log", "-t", SETUP_TIMEOUT_S)

    def read_credits() -> str:
        return postgres.run_query("SELECT count(*), max(balance) FROM entries WHERE kind = 'credit'")

    def is_current() -> bool:
        return read_credits() == f"{TRANSFER_COUNT}|{TRANSFER_COUNT}" and fetch_json(f"{indexer.url}/ready")[0] == 200

    wait_until(lambda: indexer.poll() is not None or is_current())
    return (
        indexer.poll() is not None or read_credits() != f"{TRANSFER_COUNT}|{TRANSFER_COUNT}",
        f"the indexer has the exit code {indexer.poll()}; the credits and the balance are {read_credits()}",
    )


run_scenario(run_case)
