# The copy of a volume delayed uncertified blocks

**Found by** a review of step 1 of a restore.

**Symptom.** While no validator answered the archiver's requests for a volume, it asked for uncertified blocks only between its attempts. Their timeout doubles to 120 s per member, but step 1 ends after 30 s without a log line.

**Cause.** Volumes, repairs and uncertified blocks shared one thread and one timeout.

**Fix.** Uncertified blocks have their own thread and connections. While it waits for a block, it logs a warning every 3 s.

**Cost.** One more thread per shard, and per validator one more connection and one more backlog query every 2 s.

**Test.** `uncertified_block_is_stored_while_requests_for_a_volume_time_out`.
