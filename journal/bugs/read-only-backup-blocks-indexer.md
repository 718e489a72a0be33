# A read-only backup left `DATABASE-files` read-only

**Found** by the tester of payouts, the audit and the indexer. The indexer still failed with `Permission denied` after the database was made writable.

**Cause.** The record took the database's mode unchanged.

**Fix.** Its owner keeps the permission to read and write.

**Cost.** None.

**Test.** `record_of_a_read_only_database_stays_writable`.

Superseded in part by [an index without gaps](../decisions/index-without-gaps.md).
