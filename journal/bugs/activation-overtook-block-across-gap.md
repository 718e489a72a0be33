# Two moves through a gap reordered an account's entries

**Found by** the tester of the last finance fixes.

**Symptom.** An account moved from shard 1 to 0 and then to 2, and an indexer skipped shard 0's part. A past balance was 7 instead of 107.

**Cause.** The gap raised shard 0's epoch at once, so the activation on shard 2 overtook an older block of shard 1 that waited for a skipped hop.

**Fix.** While any shard's cut ends in a gap, a block that activates a bucket [waits for older blocks](block-after-gap-overtook-older-blocks.md) too.

**Cost.** Such a block waits until every shard answers.

**Test.** `activation_from_a_gap_waits_for_an_older_block_with_a_skipped_hop`.

Superseded in part by [an index without gaps](../decisions/index-without-gaps.md).
