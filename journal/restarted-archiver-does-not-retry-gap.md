# A restarted archiver does not retry a gap that it has skipped (open)

**Found by** a review of the [retry of skipped blocks](archiver-did-not-retry-skipped-blocks.md).

**Symptom.** The archiver skips lost blocks that a snapshot covers, and restarts. A validator that has them then returns, but its backlog does not name them, as without `--archive`. The gap stays, so a restore depends on the snapshot.

**Cause.** The list of skipped gaps is in memory.

**Attempt.** That retry covers only the process that skipped the gap. The scrubber could add the gaps that it finds, which is untried. It finds up to 1,024, and each retry waits for unreachable validators
on the thread that stores the survivors' uncertified blocks, so the retries need a thread of their own first.

**Test.** `skipped_blocks_are_stored_after_a_restart_of_the_archiver`, expected to fail.
