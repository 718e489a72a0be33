# `mojave_intact` ignored unarchived blocks

Found by the tester of upgrades and deployment.

**Symptom.** With the archiver down, disks were replaced one at a time, each while `mojave_intact` was 1 everywhere. Blocks 2 to 286 were destroyed.

**Cause.** The metric knew only of volumes. The archived height also counted the blocks that a state sync had skipped.

**Fix.** After a start or a state sync, a job searches backwards for a block that is neither on the disk nor in the archive. While there may be one,
the validator is not intact, and reports only the archived height that it has read back. The status message has no room for a new field, so
it counts one more missing volume, which `mojave status` of every release lists as a problem.

**Cost.** A replaced disk is not intact until the archiver has stored the blocks that it lacks. A start lists the archive at least once more.

**Test.** `archive::validator_is_not_intact_while_it_lacks_blocks_that_the_archive_lacks` in `mojave-validator`.
