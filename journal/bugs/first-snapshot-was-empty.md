# The first snapshot of a late archive had the state of genesis

**Found by** the tester of backup and restore.

**Symptom.** Validators had deleted block 1. `mojave archive snapshot` ran 2 s after the first archiver's start, and succeeded at height 0. Later ones continued from it and failed, so a restore recovered no block.

**Cause.** A shard without a segment counted as one without a block, and the check for a missing first block ran only without a snapshot.

**Fix.** The check runs for each shard whose replay is at height 0. Without a segment, the command asks the validators, and waits for the archiver if f+1 have a block.
Without f+1 equal answers, it fails if the archive has no block at all.

**Cost.** Up to 5 s per shard without a segment, if a member does not answer. An unused shard has no block, and a complete archive must need no validator. So if another shard has archived blocks, a shard without
answers is stored at height 0 with a warning, which does not affect later snapshots.

**Tests.** `snapshot_of_a_complete_archive_needs_no_validator_although_a_shard_has_no_block`, `snapshot_waits_for_the_first_segment_of_a_late_archive_also_after_an_empty_snapshot`.
