# A SQLite index that replaced another was corrupted

**Found** by the tester of the indexer, the SDKs and the audit. After a rename over the file of a running indexer, `integrity_check` failed and history stayed `unavailable`.

**Cause.** SQLite finds the write-ahead log by name, and applied the former file's log to the replacement.

**Fix.** The indexer records the inodes and creation times of the database and its log in `DATABASE-files`. Before its first statement, every connection deletes a log that is
still the recorded one while the database is not. A copy of all files has other inodes, and keeps its log. A query whose file is replaced meanwhile fails.

**Cost.** One more file, and a few system calls per query. A write into the same inode cannot be told from a checkpoint, so it still needs a stopped indexer.

**Test.** `replacement_does_not_get_the_log_of_the_former_file` and `copy_of_all_files_keeps_its_log`.

Superseded in part by [an index without gaps](../decisions/index-without-gaps.md).
