# The plan took an unmounted archive for an empty one

- **Found by:** a tester of earlier fixes, a model. It is [an earlier bug](unmounted-archive-ends-restore.md) again, in the restore by execution.
- **Symptom:** The archive was unmounted on the operator's machine while `mojave restore plan` waited for the hosts. The plan restored the state of genesis, and exited with 0.
- **Cause:** After the wait, the plan wrote the marker that tells an archive from an empty directory. Every later check for that marker then passed.
- **Fix:** The plan requires the marker, and creates it only in the new archive of a drill. An archiver on the same machine may still mark the empty mount point, so each host
  also requires the plan's start record in its own archive. That shows that both have read the same store.
- **Cost:** One more read on each host.
- **Test:** `archive_that_is_unmounted_while_the_plan_waits_restores_nothing`
