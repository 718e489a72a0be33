# A gateway corrupted a SQLite index that was restored in place

**Found** by the tester of payouts, the audit and the indexer. After the documented steps, with a gateway serving 16 clients, `integrity_check` failed in 7 of 15 restores.

**Cause.** Overlapping readers kept the stopped indexer's log and its shared index in use, also after the log was deleted. SQLite's last connection checkpoints when it closes.

**Fix.** An indexer empties the log when it stops. If it could not, a connection whose log was deleted makes no checkpoint, and the next one deletes that log's shared index.

**Cost.** A stop waits up to 1 s for readers.

**Limit.** After a killed indexer, a reader's checkpoint that has already begun can still overlap the copy. A rename has no such race.

**Test.** `backup_overwrites_the_file_while_another_connection_is_open`.
