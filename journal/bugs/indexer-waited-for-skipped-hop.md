# An indexer with `--skip-gaps` waited forever for a skipped hop

**Found** by the tester of clients and connectors. A purchase from a shard whose time was ahead had its second hop in a gap. The indexer ran on, and indexed no more of the buyer's shard.

**Cause.** Only requests with ids up to the time of the gap's shard were exempt from waiting for their previous hop. This id had another shard's time.

**Fix.** The indexer detects the deadlock without ledger times: every shard either has a waiting block, or is sequenced up to a height that was read after those blocks arrived.
It then releases one hop. Raising the time limit to that of the shard that is ahead would have left all requests until then unordered.

**Cost.** Such a hop waits until the other shards have caught up or wait too, and about 2 s more per page of blocks.

**Test.** `skipped_hop_whose_id_is_later_than_its_gap_stops_no_shard`.

Superseded in part by [an index without gaps](../decisions/index-without-gaps.md).
