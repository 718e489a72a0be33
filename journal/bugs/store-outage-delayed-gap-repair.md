# After an outage of the store, a gap was retried too late

**Found by** the tester of the archiver's fixes.

**Symptom.** The store refused writes for 100 s of step 1 of a restore. The log was then silent for over 30 s, so the step ended with a gap whose blocks both survivors had.

**Cause.** Each attempt doubled the delay, even if only the store had failed.

**Fix.** An error resets the gap's delays.

**Cost.** While an error lasts, the blocks are downloaded again about every 10 s.

**Test.** `gap_is_retried_without_backoff_while_the_store_fails`.
