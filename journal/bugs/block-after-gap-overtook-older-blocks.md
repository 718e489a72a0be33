# Blocks after a gap overtook older blocks of another shard

**Found** by the tester of the finance fixes, without clock skew. With `--skip-gaps`, a listing was indexed before the sale of 66 s earlier, so the holding stayed in flight.
An account that had moved during the gap had its entries out of order, and a wrong past balance.

**Cause.** Since [every hop waits for its emitting entry](refund-paid-reordered-resale.md), an old block with a skipped hop waits until a deadlock.
Meanwhile the sequencer took the blocks after the gap, which depended on the old block through skipped entries.

**Fix.** The first block after a gap is ready only if every shard has a queued block and none is older. Otherwise it waits for a deadlock,
where it is ranked with the other waiting blocks, so it still goes first if they depend on it.

**Cost.** That block can wait a few seconds, and for every shard to answer. Validators may [prune more blocks](stopped-shard-caused-second-gap.md) in that time.

**Open.** Across a gap only ledger times give the order, so clock skew above the time between two entries can still reverse them in feeds and statements.
Holdings and past balances [do not depend on that order](gap-changed-holdings-and-balances.md).

**Tests.** `block_after_a_gap_waits_for_an_older_block_with_a_skipped_hop` and `block_after_a_gap_waits_for_an_older_block_that_is_not_fetched`.
`block_after_a_gap_waits_for_an_older_block_whose_clock_is_ahead` is expected to fail.

Superseded in part by [an index without gaps](../decisions/index-without-gaps.md).
