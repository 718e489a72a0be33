# Undoing a restore ended archiving

**Found by** the tester of backup and restore. After the documented undo, an archiver that had once started with the restore exited at every start.
The next restore exited with 0, and lost all later payments.

**Cause.** The archiver recorded its restores at its start, before any validator had used them, and that record makes every older genesis outdated.

**Fix.** It records them just before the first segment of the generation. The [start record](second-restore-repeats-generation.md) binds no archiver.
A restore by the release with protocol 3 has no start record, and is still recorded at once.

**Cost.** A reader with an older genesis gets its error from the first new segment on, instead of from the archiver's start.

**Test.** `restore_that_is_undone_after_the_start_of_the_archiver_does_not_end_archiving` in `crates/cli/tests/cli/deployment/archive/restores/generations.rs`.
