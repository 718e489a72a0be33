# A look-up that needed a stopped shard blocked unrelated reads

**Found by** the testers of moves, of clients and of the clients' record.

**Symptom.** Up to 70% of the balance reads on a healthy shard timed out beside five look-ups per second whose volume was on a stopped one.

**Cause.** A validator answers all queries of a message or none, and the client put all reads of a shard in one, again at every retry.

**Fix.** Look-ups never share a message with other reads. They share one with those of their bucket in the first attempt, and go alone afterwards. The wire format is unchanged.

**Cost.** Concurrent look-ups in many buckets take more messages.

**Test.** `look_up_without_a_witness_blocks_no_other_read`
