# A repeated restore ruled out a real loss

**Found by** the tester of backup and restore.

**Symptom.** All disks were lost with 20 unarchived transfers. Two restored hosts started early, so the restore was repeated on all. Its reports then had f+1 intact directories and no later block, which means that nothing is lost.

**Cause.** The directories that the first restore had written counted as intact.

**Fix.** A directory counts only if the archive has a block of its generation.

**Cost.** After a generation that ran without an archiver, a restore never rules out a loss. Step 1 archives its blocks.

**Test.** `directory_of_a_restore_without_an_archived_block_is_not_intact`.
