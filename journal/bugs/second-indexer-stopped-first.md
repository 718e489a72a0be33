# A second indexer stopped the first

**Found** by the tester of clients and connectors, in 2 and 4 of 8 trials.

**Cause.** Only the revision of `progress` detected a second writer, so whichever committed later stopped.

**Fix.** An indexer takes a lock at its start: a file beside a SQLite database, or a PostgreSQL advisory lock. That one belongs to an open transaction, since a session's lock
would outlive the indexer behind a transaction pooler. The revision still protects the entries, also from older releases, which take no lock.

**Cost.** One more connection to PostgreSQL. If the indexer's machine fails, the lock stays for up to 30 s.

**Test.** `second_writer_is_refused_and_the_first_continues` and `test_second_indexer_is_refused_at_its_start`.
