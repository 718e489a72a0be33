# An upgrade can make the listings of an event from after a gap unavailable

**Open. Found** by the tester of the finance fixes. The release of protocol 3 skipped a gap and caught up, and then an event was issued on another shard.
After the upgrade, its holdings and listings were permanently `unavailable`.

**Cause.** The older release did not record the heights at which it found the gap, so those of the upgrade count. An earlier issue needs a receipt from each gap's shard before it.

**Why it is open.** Without that receipt, the database is the same as for an event from before the gap's end, whose holdings [may be wrong](gap-changed-holdings-and-balances.md).

**Workaround.** Fill a new database from the archive.

**Test.** `event_that_is_issued_after_an_older_indexer_has_caught_up_is_tracked` is expected to fail.

Superseded in part by [an index without gaps](../decisions/index-without-gaps.md).
