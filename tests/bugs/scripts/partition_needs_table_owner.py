"""An indexer whose role has all privileges but does not own `entries` starts, and exits when a partition is due.

It must refuse to start, or continue. The control runs it as the owner.
"""

from support.localnet import PARTITION_ENTRY_COUNT, Deployment, fetch_json, run_scenario
from support.script import IS_CONTROL, wait_or_raise


def run_case(deployment: Deployment) -> tuple[bool, str]:
    deployment.start_network("--no-indexer", shard_count=1)
    postgres = deployment.start_postgres()
    options = ["--partition-entry-count", PARTITION_ENTRY_COUNT, "--database"]
    indexer = deployment.start_service("indexer", "owner", *options, postgres.url)
    deployment.open_wallets(1, 0)
    wait_or_raise(postgres.count_entries, "the first entries")
    deployment.stop_process(indexer)
    postgres.run_query(
        "CREATE ROLE other LOGIN; GRANT ALL ON SCHEMA public TO "
        "other; GRANT ALL ON ALL TABLES IN SCHEMA public TO other"
    )
    url = postgres.url if IS_CONTROL else postgres.url.replace("mojave@", "other@")
    indexer = deployment.start_service("indexer", "other", *options, url, should_wait=False)
    wait_or_raise(lambda: indexer.poll() is not None or fetch_json(f"{indexer.url}/ready")[0] == 200, "the indexer")
    if indexer.poll() is not None:
        return False, f"the indexer refuses to start: {indexer.log_path.read_text()}"
    deployment.fill_partitions(indexer, postgres)
    return (
        indexer.poll() is not None,
        f"the indexer has the exit code {indexer.poll()}: {indexer.log_path.read_text()[-400:]}",
    )


run_scenario(run_case)
