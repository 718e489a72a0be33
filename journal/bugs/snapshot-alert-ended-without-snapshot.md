# `MojaveSnapshotOverdue` was silent while no snapshot existed

**Found by** the tester of deployments.

**Symptom.** The alert resolved when a lifecycle rule deleted the last snapshot.

**Cause.** Without a snapshot, `snapshot_lag_seconds` was 0.

**Fix.** It is then the age of the oldest archived block.

**Cost.** An operator who takes no snapshots must remove the rule.

**Test.** `newest_snapshot_is_reported_with_the_age_of_the_next_block`.
