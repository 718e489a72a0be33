"""A VACUUM of `entries` that runs when a new partition is due makes the indexer exit.

The VACUUM of a small table ends at once, so a transaction holds its lock instead. The control has the default size of
a partition.
"""

import threading

from support.localnet import PARTITION_ENTRY_COUNT, Deployment, run_scenario
from support.script import IS_CONTROL, wait_or_raise


def run_case(deployment: Deployment) -> tuple[bool, str]:
    deployment.start_network("--no-indexer", shard_count=1)
    postgres = deployment.start_postgres()
    options = ["--database", postgres.url] + (
        [] if IS_CONTROL else ["--partition-entry-count", str(PARTITION_ENTRY_COUNT)]
    )
    indexer = deployment.start_service("indexer", "indexer", *options)
    deployment.open_wallets(1, 0)
    wait_or_raise(postgres.count_entries, "the first entries")
    sql = "LOCK entries IN SHARE UPDATE EXCLUSIVE MODE; SELECT pg_sleep(3600)"
    threading.Thread(target=postgres.run_query, args=[sql], daemon=True).start()
    wait_or_raise(
        lambda: postgres.run_query("SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'"), "the lock"
    )
    deployment.fill_partitions(indexer, postgres)
    return indexer.poll() is not None, f"the indexer has the exit code {indexer.poll()}, expected None"


run_scenario(run_case)
