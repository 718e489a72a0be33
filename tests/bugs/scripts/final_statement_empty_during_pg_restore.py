"""While `pg_restore --jobs` loads an index, a running gateway serves empty statements with `is_final: true`.

That command commits each table alone. The script stops at the state in which it has loaded all but `posting_pages`.
The control completes the restore.
"""

import time

from support.localnet import Deployment, fetch_json, run_scenario
from support.script import IS_CONTROL, get_time_ms, require, wait_or_raise


def run_test(deployment: Deployment) -> tuple[bool, str]:
    deployment.start_network("--no-indexer", shard_count=1)
    postgres = deployment.start_postgres()
    indexer = deployment.start_service("indexer", "indexer", "--database", postgres.url)
    [wallet] = deployment.open_wallets(1, 1000)
    time.sleep(0.5)
    path = f"/v1/accounts/{wallet.account}/statement?until_ms={get_time_ms()}"
    expected = wait_or_raise(lambda: fetch_json(indexer.url + path)[1].get("items"), "the statement")
    deployment.stop_process(indexer)
    postgres.run_tool("pg_dump", "--format=custom", "--file=index.dump", postgres.url)
    postgres.run_query("CREATE DATABASE restored")
    url = postgres.url.removesuffix("postgres") + "restored"
    items = postgres.run_tool("pg_restore", "--list", "index.dump").stdout.splitlines()
    loaded_items = [item for item in items if not ("TABLE DATA" in item and "posting_pages" in item)]
    require(loaded_items != items, "the dump has no table `posting_pages`")
    (postgres.directory / "items").write_text("\n".join(loaded_items))
    options = [] if IS_CONTROL else ["--use-list=items", "--section=pre-data", "--section=data"]
    postgres.run_tool("pg_restore", *options, "--dbname", url, "index.dump")
    gateway = deployment.start_service("gateway", "gateway", "--database", url)
    # A gateway connects to its database in the background.
    wait_or_raise(
        lambda: fetch_json(gateway.url + path)[0] == 200 or "pg_restore" in gateway.log_path.read_text(),
        "an answer, or a refusal of the database",
    )
    if fetch_json(gateway.url + path)[0] != 200:
        require(not IS_CONTROL, "the gateway refuses a complete database")
        postgres.run_tool("pg_restore", "--data-only", "--table=posting_pages", "--dbname", url, "index.dump")
        postgres.run_tool("pg_restore", "--section=post-data", "--dbname", url, "index.dump")
        wait_or_raise(lambda: fetch_json(gateway.url + path)[0] == 200, "an answer from the complete database")
    status, body = fetch_json(gateway.url + path)
    count = len(body.get("items", []))
    return (
        body.get("items") != expected,
        f"the statement has the status {status}, {count} of "
        f"{len(expected)} entries and is_final={body.get('is_final')}",
    )


run_scenario(run_test)
