# SQLite's log grew under reads, and a moved index broke its restore

**Found by** the tester of the connectors, a model.

| Symptom | Cause | Fix |
|---|---|---|
| The write-ahead log grew without a bound while 64 callers read statements | SQLite reuses the log only at a moment without readers of it | Above 32 MiB, the indexer pauses commits and repeats a `RESTART` checkpoint until the present readers have ended |
| `indexer restore` exited with 74 after the damaged file was moved away beside a SQL client | The new file shared the `-shm` file that the client still used | A writer that creates the database first removes `-wal` and `-shm` |

In the tester's 100 s run, the log reached 176 MiB before the fix and 33 MiB after it. The checkpoint polls instead of using SQLite's busy handler, which waits for a reader's slot that new readers can keep taking.

**Cost.** Commits pause for the longest read in progress, once per 32 MiB. A reader of over 5 s costs one pause of 5 s for each doubling of the log.

**Tests.** `log_stays_bounded_while_reads_overlap`, and `index_restore_fails_beside_sql_client` in `tests/bugs`
