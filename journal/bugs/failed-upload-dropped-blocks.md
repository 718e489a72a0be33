# One failed upload made the archiver drop the last copy of settled blocks

**Found by** the tester of deployments.

**Symptom.** The archiver had fetched 100 transfers when all validators were lost. The store refused one upload, and worked again 2 s later. The archiver exited with 0, and the restore had none of them.

**Cause.** After an error, the follower discarded its blocks and fetched them again.

**Fix.** It repeats an upload until it succeeds, and stores its blocks before it reports the error of a download. A stop waits for them, or fails.

**Cost.** While the store fails, each shard keeps up to two segments and a page in memory.

**Test.** `failed_upload_is_repeated_without_the_validators`.
