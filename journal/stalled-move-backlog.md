# A stalled move's backlog keeps expired records

**Found by** the tester of moves, channels and sealed records.

**Symptom.** While its destination and shard 0 are down, the source's database grows with every request to the bucket.

**Cause.** The backlog's table does not expire.

**Not fixed.** No fix has been tried.

**Test.** `backlog_of_a_stalled_move_drops_expired_records` is expected to fail.
