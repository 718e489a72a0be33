# A gateway corrupted a SQLite index that was restored in place

**Found** by the tester of payouts, the audit and the indexer. After the documented steps, with a gateway serving 16 clients, `integrity_check` failed in 7 of 15 restores.

**Cause.** Overlapping readers kept the stopped indexer's log and its shared index in use, also after the log was deleted. SQLite's last connection checkpoints when it closes.

**Fix.** Only an indexer writes its log to the file, and it empties the log when it stops. The next connection deletes the shared index of a deleted log.
The file's `user_version` reveals a copy that skipped the documented steps:

- A running indexer checks it around each commit and every 100 ms, and stops without a checkpoint.
- While no indexer runs, the next connection deletes a log that does not continue the file.

**Cost.** A stop waits up to 1 s for readers. Each check opens the file and reads its header. The log of a killed indexer stays until the next one starts.

**Open.** While an indexer runs, a copy can begin between its check and the end of a checkpoint, and queries apply the former log until the next check. `cp` takes no lock, and Linux has no
mandatory ones, so the first cannot be excluded. A reader could compare the log itself, but a checkpoint and a restart of the log between its two reads look like a copy.
Another program's open transaction also keeps a stopping indexer from emptying the log, and SQLite checkpoints that log when the program closes. Nothing in the indexer can prevent that. A rename has none of these problems.

**Tests.** `backup_overwrites_the_file_while_another_connection_is_open`, `indexer_stops_when_its_file_is_overwritten`, `file_that_is_overwritten_after_a_crash_does_not_get_the_former_log` and
`reader_does_not_write_the_log_of_a_killed_indexer_to_the_file`. `query_before_the_indexer_notices_an_overwritten_file_reads_the_backup` and
`backup_overwrites_the_file_while_another_program_has_a_transaction` are expected to fail.

Superseded in part by [an index without gaps](../decisions/index-without-gaps.md).
