# An open SQL transaction delayed an indexer's start and prevented its checkpoint

**Found** by the tester of the payout and refund fixes. The start took 30 s. After a later kill, the log [continued a backup](renamed-backup-got-later-log.md) from the last stop.

**Cause.** The checkpoint of the start waited for the write timeout, and its failure was ignored.

**Fix.** The start waits 1 s. The indexer then retries the checkpoint before each commit, without waiting, until it succeeds.

**Cost.** One checkpoint attempt per commit while the transaction is open.

**Open.** If the transaction lasts until the indexer is killed, SQLite has allowed no write to the file. The backup then equals a copy of the current file, which [must keep the log](copied-index-lost-its-log.md).
Indexing nothing until the checkpoint succeeds would let any SQL client stop the index.

**Tests.** `checkpoint_of_a_start_is_retried_after_an_open_transaction`. `transaction_stays_open_from_the_start_of_an_indexer_until_it_is_killed` is expected to fail.

Superseded in part by [an index without gaps](../decisions/index-without-gaps.md).
