# A snapshot with a lost part counted as a backup

**Found by** the tester of deployment.

**Symptom.** `archive verify` passed although the newest snapshot was damaged. The archiver's `snapshot_height` still had it, which keeps `RestoreIncomplete` from firing for an earlier gap.

**Cause.** The command read no snapshot, and the scrub only manifests.

**Fix.** The command reads all parts of the newest snapshot, and names damaged manifests. The scrub reads 16 parts per shard every 10 minutes, and reports the newest snapshot without a known loss.

**Cost.** Those reads. At that pace one shard's scrub covers 19 GB a day, so in a far larger snapshot the next `archive snapshot` finds a loss first.

**Tests.** `verification_names_a_damaged_or_missing_object_of_the_newest_snapshot` and `snapshot_with_a_lost_part_does_not_count_until_that_is_back`.
