# After a gap, the indexer released a hop before its emitting entry

**Found** by the author of the [previous fix](refund-paid-reordered-resale.md), with clock skew, and by the tester of payouts, without it: after over 262,144
receipts had ended in a gap, later deliveries preceded their orders. Holdings showed those tickets as in flight from the seller, and `refund-event` failed.

**Cause.** When several shards wait for each other, one hop must count as skipped. The indexer passed over a hop only if the current page of a shard emitted it,
and otherwise compared the ledger times of different shards. That set of hops also kept those of the page's sequenced blocks, so a hop that had been
evicted from `gap_hops` ranked last instead of first.

**Fix.** In a deadlock, each waiting shard is fetched up to a height that was read after the waiting blocks existed. `queued_hops` has exactly the hops
of the blocks that are not sequenced. Dependencies have no cycle, so some block needs none of those and no queued cut, and it is released whole.

**Cost.** In a deadlock, up to 131,072 more entries of each shard are in memory, and the waiting shards must answer too. Each hop between blocks takes one more insertion into a hash set.

**Open.** Beyond that limit, ledger times still decide, which is wrong if the skew spans more entries: 5 s at 25,000 entries/s. The feed then has the hops out of order,
and the holdings of their event are [refused](gap-changed-holdings-and-balances.md). These alternatives were rejected by reasoning:

- Headers commit to the channel cursors only by a Merkle root, and blocks lack the leaves.
- The time in a request id does not exclude a gap, since protocol 4 accepts ids up to an account's inherited time.
- A scan that discards the blocks has no limit. But they are the oldest that validators keep, so they are pruned before the second fetch, which makes another gap.

**Tests.** `hop_waits_for_an_emitting_entry_beyond_the_fetched_page`, `block_with_a_skipped_hop_waits_for_its_other_hops` and
`later_hops_stay_in_order_after_more_receipts_ended_in_a_gap_than_the_indexer_keeps`. `hop_waits_for_an_emitting_entry_beyond_the_lookahead_limit` is expected to fail.
`stop_indexer_after_gap` relied on a release while a block was withheld, and now reaches the same state with empty blocks.

Superseded in part by [an index without gaps](../decisions/index-without-gaps.md).
