# `status` omitted a time that moved buckets had inherited

**Found by** a review of the fixes for clock jumps.

**Symptom.** After a bucket had left a shard that was 48 hours ahead, its accounts needed ids that far ahead, but `mojave status` named only the former shard.

**Cause.** It compared only each shard's own ledger time with the clock.

**Fix.** It also reads `Query::INHERITED_TIMES`, and names each shard with such buckets.

**Cost.** One more quorum read per shard.

**Test.** `inherited_time_is_reported_while_it_is_ahead_by_more_than_the_clock_skew`
