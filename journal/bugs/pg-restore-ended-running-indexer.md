# `pg_restore` ended a running indexer

**Found by** a tester of the fixes, a model.

**Symptom.** After a restore of an older dump, the indexer exited with "another indexer writes to this database".

**Cause.** `lock_revision` took any other revision, and a missing row, for a second writer. `reload` accepted a lower revision, but runs only after an error, and it took the empty table of a running restore for damage.

**Fix.** Only a revision above the highest that this indexer has had is another's. Any other mismatch, an empty table and a table without its primary key make it reload until the restore is complete.
The last check is now part of each commit, since a dump of an idle index has the expected revision before its other tables are loaded.

**Cost.** Each commit reads PostgreSQL's catalog, as each query already does. After a restore, a second indexer of a release without the lock is noticed only above the former revision; until then each of its commits makes this one reload.

**Test.** `pg_restore_ends_running_indexer` in `tests/bugs`

**Open.** An indexer that restarted on an empty database has never had the dump's revision, so it still takes the restore for a second indexer. A tester of this fix, a model, found that. `pg_restore_of_higher_revision_ends_indexer` is expected to fail.
