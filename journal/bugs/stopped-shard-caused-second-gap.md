# A stopped shard caused a second gap in another shard

**Found** by the tester of the finance fixes. An indexer with `--skip-gaps` met a gap while an idle shard was paused for 35 s, and then skipped over 500 more blocks.

**Cause.** The first block after a gap [waits for every shard](block-after-gap-overtook-older-blocks.md). Its fetcher stopped after 8 pages, near the oldest block, and validators went on pruning.

**Fix.** A waiting shard is fetched up to the limit of the lookahead, also while another shard does not answer.

**Cost.** An index with a gap can have 131,072 entries or 8,192 blocks of each waiting shard in memory.

**Open.** An outage that is longer than the time that those span still causes a second gap, and statements are `unavailable` during it. Memory must be bounded,
and indexing without the stopped shard would reorder the feed. The gap is listed, and the archive has its blocks.

**Tests.** `blocks_after_a_gap_are_fetched_while_another_shard_is_stopped`. `blocks_beyond_the_lookahead_limit_are_fetched_while_another_shard_is_stopped` is expected to fail.

Superseded in part by [an index without gaps](../decisions/index-without-gaps.md).
