# A paused indexer ran on without its PostgreSQL lock

**Found** by the tester of the indexer, the SDKs and the audit. After a pause of 33 s, a second indexer could stop it.

**Cause.** The server ends the lock's transaction after 30 s of silence, and the indexer never took the lock again.

**Fix.** It does so within a second, and retries while another session holds it. If a second indexer started meanwhile, the revision of `progress` stops one of them.

**Cost.** None.

**Test.** `test_indexer_takes_its_lock_again_after_losing_it`.
