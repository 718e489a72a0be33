# A stalled move's backlog kept expired records

**Found by** the tester of moves, channels and sealed records.

**Symptom.** While its destination and shard 0 were down, the source's database grew with every request to the bucket.

**Cause.** The backlog's only table did not expire.

**Fix.** From protocol 4 a record keeps its expiring table in the backlog's partition, so compaction drops it. The scan starts each such table at the watermark, which makes the deltas equal on all
validators. Deleting the rows in execution would have needed a cursor and a limit per commit.

**Cost.** Sending a backlog takes up to four more seeks per commit. A stalled backlog can still hold one retention period of records, and that of a move from before the activation does not expire.

**Tests.** `backlog_of_a_stalled_move_drops_expired_records` and `stalled_move_delivers_exactly_the_unexpired_records_across_an_activation`.
