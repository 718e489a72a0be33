# A restart after a skipped gap ended in a false `broken chain`

**Found** by the tester of the indexer, payouts and commands, who restarted an indexer with `--skip-gaps` while it caught up. Every later start failed.

**Cause.** A commit of another shard stored the gap's last height with the hash of the block before the gap. After a restart, the next block's parent was compared with that hash.

**Fix.** A shard whose height is the end of a gap has no block to compare with. A `broken chain` that an older release recorded at such a height is cleared.

**Cost.** None.

**Test.** `restart_between_a_gap_and_its_next_block_continues` and `false_broken_chain_of_an_older_release_is_cleared`.
