"""An indexer must continue through restores of its database, with no false report of a second indexer.

It is paused during a first `pg_restore`, so it sees only the older revision. It runs during a second one, of a newer
dump, which stops while the tables are empty. Control: nothing is restored.
"""

import signal

from support.localnet import Deployment, fetch_json, run_scenario
from support.script import IS_CONTROL, wait_or_raise


def run_case(deployment: Deployment) -> tuple[bool, str]:
    deployment.start_network("--no-indexer", shard_count=1)
    postgres = deployment.start_postgres()
    indexer = deployment.start_service("indexer", "indexer", "--database", postgres.url)

    def index_new_wallet() -> None:
        [wallet] = deployment.open_wallets(1, 1000)
        url = f"{indexer.url}/v1/accounts/{wallet.account}/statement"
        wait_or_raise(lambda: indexer.poll() is not None or fetch_json(url)[1].get("items"), "the statement")

    def restore_dump(name: str, *sections: str) -> None:
        options = [f"--section={section}" for section in sections]
        postgres.run_tool("pg_restore", *options, "--dbname", postgres.url, name)

    def drop_tables() -> None:
        # The paused indexer may be in a transaction, and a running one may cause a deadlock.
        sessions = "SELECT pg_terminate_backend(pid) FROM pg_locks WHERE relation IN ({}) AND pid != pg_backend_pid()"
        tables = "SELECT oid FROM pg_class WHERE relnamespace = 'public'::regnamespace"
        sql = f"{sessions.format(tables)}; DROP SCHEMA public CASCADE; CREATE SCHEMA public"
        wait_or_raise(
            lambda: not postgres.run_tool("psql", postgres.url, "-c", sql, check=False).returncode, "the drop"
        )

    for name in ("old.dump", "new.dump"):
        for _ in range(3):
            index_new_wallet()
        postgres.run_tool("pg_dump", "--format=custom", f"--file={name}", postgres.url)
    if not IS_CONTROL:
        indexer.send_signal(signal.SIGSTOP)
        drop_tables()
        restore_dump("old.dump")
        indexer.send_signal(signal.SIGCONT)
        index_new_wallet()
        drop_tables()
        restore_dump("new.dump", "pre-data")
        deployment.open_wallets(1, 1000)
        message = "table progress is empty, so a pg_restore is running or has failed; retrying"
        wait_or_raise(lambda: indexer.poll() is not None or message in indexer.log_path.read_text(), "a retry")
        restore_dump("new.dump", "data", "post-data")
    index_new_wallet()
    last_line = indexer.log_path.read_text().splitlines()[-1]
    return indexer.poll() is not None, f"the indexer's exit code is {indexer.poll()}, and its last line: {last_line}"


run_scenario(run_case)
