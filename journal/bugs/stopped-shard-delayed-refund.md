# With a gap and a stopped shard, `refund-event` refunded nobody for four timeouts

**Found** by the tester of the finance fixes.

**Cause.** The search for holders read 4,096 buckets in a window of 1,024, and each window waited for the stopped shard.

**Fix.** All buckets are read at once, and no further account is read after a failure. The next pass searches again.

**Cost.** Up to 4,096 reads are in flight.

**Test.** `all_buckets_are_read_and_no_key_starts_after_a_timeout`.

Superseded in part by [an index without gaps](../decisions/index-without-gaps.md).
