# The import of a journal read its expired records one at a time

**Found by** the tester of the payout and refund fixes.

**Symptom.** At a 50 ms round trip, the import of 1,500 rows took 78 s instead of 1.2 s.

**Cause.** The import reads the payer's record of each [pruned request](resend-after-recipient-clock-jump.md), and waited for each read before it started the next.

**Fix.** It starts the reads of a window of 4,096 payments, and then waits for them.

**Cost.** None.

**Test.** `pruned_requests_are_classified_by_concurrent_reads`.
