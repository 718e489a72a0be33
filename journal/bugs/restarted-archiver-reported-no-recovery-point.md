# A restarted archiver reported no recovery point

This was a known issue, which the author of [the recovery point](../decisions/recovery-point.md), a model, had recorded.

**Symptom.** With a state of 1 GB, the lag grew to 24 s after a restart, while the backup was current. With a larger state, `BackupBehind` would fire at each start.

**Cause.** The archiver knew of no checkpoint until it had stored one.

**Fix.** At its start it verifies the newest checkpoint's manifest, lists the chunks of that and of the buckets, and reads the commits after it. If those reach its own first commit, the recovery point follows as soon as [the other shards cover that checkpoint](recovery-point-counted-dependent-checkpoint.md).
It waits for one check of the volumes, and still stores a new checkpoint.

Reading the chunks too would take about as long as that checkpoint. So a damaged chunk goes unseen until the new checkpoint replaces it, which is shorter than the hour between a running archiver's checks.

**Cost.** Each start reads up to 1 GiB of commits per shard.

**Test.** `restarted_archiver_reports_the_stored_inputs_before_it_has_a_new_checkpoint`, which also removes a chunk.
