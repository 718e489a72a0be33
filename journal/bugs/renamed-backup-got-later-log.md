# A backup of a SQLite index was rolled forward into discarded blocks

**Found** by the tester of clients and connectors. After a restore of the network, a copy from the indexer's last stop was renamed over the file of the killed indexer, which then exited with `broken chain`.

**Cause.** Until its first checkpoint, the file equalled that copy. So the log [continued it](copied-index-lost-its-log.md), and was kept.

**Fix.** A starting indexer checkpoints its new `user_version` into the file. No log then continues a copy that was made while it was stopped.

**Cost.** A start waits up to 1 s for open transactions, and otherwise [retries the checkpoint later](open-query-prevented-start-checkpoint.md).

**Test.** `backup_from_the_last_stop_does_not_get_the_log_of_a_killed_indexer`.

Superseded in part by [an index without gaps](../decisions/index-without-gaps.md).
