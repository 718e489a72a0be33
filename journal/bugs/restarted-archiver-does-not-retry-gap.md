# A restarted archiver did not retry a gap that it had skipped

**Found by** a review of the [retry of skipped blocks](archiver-did-not-retry-skipped-blocks.md).

**Symptom.** The archiver skipped lost blocks, and restarted. A validator that had them then returned, but its backlog did not name them, as without `--archive`. The gap stayed, so a restore depended on a snapshot.
Even without a restart, a gap stayed if no snapshot covered it, or if validators had only its later blocks.

**Cause.** The list of gaps was in memory, had only those within a snapshot, and a retry asked only for the first block.

**Fix.** A thread per shard takes the gaps from the archive itself: from one listing after the start, from every range that the follower skips, and from the scrub. It has its own connections, so its timeouts delay no uncertified block.
It asks each reachable validator for its first block in the gap.

**Cost.** One listing per 10,000 archived blocks at each start, and one more connection per validator once there is a gap. A permanent gap costs one request per validator and hour, for which that validator searches the archive.

**Tests.** `skipped_blocks_are_stored_after_a_restart_of_the_archiver`, `gap_without_a_snapshot_is_filled_as_far_as_validators_have_its_blocks`,
`missing_and_damaged_segments_are_stored_again_although_no_backlog_names_them`, `gaps_are_listed_one_group_at_a_time_from_the_end`.
