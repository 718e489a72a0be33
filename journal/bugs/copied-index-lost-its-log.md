# A SQLite index with a new inode lost its own log

**Found** by the tester of payouts, the audit and the indexer. After a crash of the indexer, `gzip` and `gunzip` of the database made the next start delete the committed
entries in its write-ahead log.

**Cause.** The [check for a replaced file](replaced-index-gets-old-log.md) compared only inodes and creation times.

**Fix.** Each transaction increments `user_version`, from a random value per start. A log is kept if it starts from or contains the file's version. It is first copied to a new
inode, because a process with the former file may still write to it. Sizes and modification times would not do: a checkpoint changes them, and a crash can interrupt it.

All databases of older releases have the version 0, which matches no log. So an indexer first checkpoints another version into such a file.

**Cost.** One more page of 16 KiB in the log per commit. The first start after an upgrade fails if another process keeps a transaction open for the whole write timeout.

**Tests.** `file_with_a_new_inode_keeps_only_a_log_that_continues_it` and `copy_of_a_file_that_was_just_upgraded_keeps_its_log`.

Superseded in part by [an index without gaps](../decisions/index-without-gaps.md).
