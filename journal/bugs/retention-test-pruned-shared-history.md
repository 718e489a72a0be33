# The test of the index's retention timed out on the shared network's history

`test_retention_drops_partitions_and_keeps_the_balances` failed once in CI on a busy machine: its entries were not pruned within 120 s.

Its retention is 1.7 s, so the indexer takes a snapshot of the balances per 216 ms of history. The test used the network that a worker's test files share, whose history depends on which files ran before.

| History | Time to prune (one run each) |
|---|---|
| A new network | 1.8 s |
| 1,000 more accounts, and 40 s of transfers | 81 s |

The product was right: with a real retention, there are eight snapshots per retention. The test now starts its own network with the same options, and keeps its assertions and its timeout.
