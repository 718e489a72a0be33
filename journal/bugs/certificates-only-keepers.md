# Blocks had no keeper with `--archive-certificates-only`

Found by the tester of backup and restore.

**Symptom.** With the option on 2 of 4 validators, a segment that was lost before its second read-back could not be stored again.

**Cause.** The f+1 keepers of a block rotated among all validators, including those that store no entries.

**Fix.** Every validator without the option keeps every block until the second read-back.

**Cost.** See [restarted-survivor-loses-blocks.md](restarted-survivor-loses-blocks.md).

**Test.** `archive::confirmed_block_is_on_the_disk_of_every_validator_that_stores_entries` in `mojave-validator`.
