"""A PostgreSQL publication of table `entries` must cover the entries after the end of the first partition.

The control has the default size of a partition.
"""

from support.localnet import PARTITION_ENTRY_COUNT, Deployment, run_scenario
from support.script import IS_CONTROL, require, wait_or_raise


def run_case(deployment: Deployment) -> tuple[bool, str]:
    deployment.start_network("--no-indexer", shard_count=1)
    postgres = deployment.start_postgres()
    options = [] if IS_CONTROL else ["--partition-entry-count", PARTITION_ENTRY_COUNT]
    indexer = deployment.start_service("indexer", "indexer", "--database", postgres.url, *options)
    deployment.open_wallets(1, 0)
    wait_or_raise(postgres.count_entries, "the first entries")
    postgres.run_query("CREATE PUBLICATION warehouse FOR TABLE entries")
    deployment.fill_partitions(indexer, postgres)
    require(indexer.poll() is None, "the indexer has exited")
    omitted_count = postgres.run_query(
        "SELECT count(*) FROM entries WHERE tableoid NOT IN (SELECT prrelid FROM pg_publication_rel)"
    )
    if omitted_count != "0" or IS_CONTROL:
        return omitted_count != "0", f"the publication omits {omitted_count} entries"
    postgres.run_query("DROP PUBLICATION warehouse")

    def has_partition() -> bool:
        deployment.open_wallets(20, 0)
        return postgres.run_query("SELECT count(*) FROM pg_inherits") != "0"

    wait_or_raise(has_partition, "a partition after the end of the publication")
    return False, "the publication has every entry, and partitions resume without it"


run_scenario(run_case)
