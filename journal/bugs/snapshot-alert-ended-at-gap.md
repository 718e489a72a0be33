# `MojaveSnapshotOverdue` was silent while the block after the snapshot was lost

**Found by** the tester of the fixes to backup and restore.

**Symptom.** Snapshots had been overdue for three days, and `snapshot_lag_seconds` was 0.

**Cause.** It was the age of exactly that block.

**Fix.** It is the age of the first readable block after the snapshot.

**Cost.** Each check reads the damaged segments before that block.

**Test.** `snapshot_lag_is_reported_although_the_next_blocks_are_lost`.
