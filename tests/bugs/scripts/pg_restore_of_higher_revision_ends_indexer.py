"""A database is lost, and its indexer restarts on the empty one. The operator then restores the last dump.

The indexer must wait and continue (docs/indexer.md), with no false report of a second indexer. Control: the indexer is
not restarted on an empty database, so it has had the dump's revision.
"""

from support.localnet import Deployment, fetch_json, run_scenario
from support.script import IS_CONTROL, wait_or_raise

EXPECTED_FAILURE = r"another indexer writes"


def run_case(deployment: Deployment) -> tuple[bool, str]:
    deployment.start_network("--no-indexer", shard_count=1)
    postgres = deployment.start_postgres()
    indexer = deployment.start_service("indexer", "indexer", "--database", postgres.url)

    def index_new_wallet() -> None:
        [wallet] = deployment.open_wallets(1, 1000)
        url = f"{indexer.url}/v1/accounts/{wallet.account}/statement"
        wait_or_raise(lambda: indexer.poll() is not None or fetch_json(url)[1].get("items"), "the statement", 20)

    def restore_dump(name: str, *sections: str) -> None:
        options = [f"--section={section}" for section in sections]
        postgres.run_tool("pg_restore", *options, "--dbname", postgres.url, name)

    def drop_tables() -> None:
        # The paused indexer may be in a transaction, and a running one may cause a deadlock.
        sessions = "SELECT pg_terminate_backend(pid) FROM pg_locks WHERE relation IN ({}) AND pid != pg_backend_pid()"
        tables = "SELECT oid FROM pg_class WHERE relnamespace = 'public'::regnamespace"
        sql = f"{sessions.format(tables)}; DROP SCHEMA public CASCADE; CREATE SCHEMA public"
        wait_or_raise(
            lambda: not postgres.run_tool("psql", postgres.url, "-c", sql, check=False).returncode, "the drop", 20
        )

    for _ in range(20):
        index_new_wallet()
    postgres.run_tool("pg_dump", "--format=custom", "--file=last.dump", postgres.url)
    if not IS_CONTROL:
        indexer.terminate()
        indexer.wait()
        drop_tables()
        indexer = deployment.start_service("indexer", "restarted-indexer", "--database", postgres.url)
        index_new_wallet()
    drop_tables()
    restore_dump("last.dump")
    index_new_wallet()
    last_line = indexer.log_path.read_text().splitlines()[-1]
    return indexer.poll() is not None, f"the indexer's exit code is {indexer.poll()}, and its last line: {last_line}"


run_scenario(run_case)
