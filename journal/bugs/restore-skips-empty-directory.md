# A restore skipped a directory that had started empty

- **Found by:** the tester of backup and restore.
- **Symptom:** The command printed "Restored" and installed nothing, and the network did not start.
- **Cause:** Any directory of the new generation counted as restored, also one that a validator had reset to genesis.
- **Fix:** Only a directory with the restored state counts. Any other is replaced. Keeping its log was tried and failed: it has the fence of a lost disk, and more than f fenced validators never pass the first round. The error for running validators now says when an empty disk is enough.
- **Cost:** None.
- **Test:** `directory_that_has_started_empty_after_a_restore_is_restored`
