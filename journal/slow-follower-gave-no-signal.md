# Step 1 of a restore ended while the archiver still lacked blocks

**Found by** the tester of the archiver's fixes.

**Symptom.** At 2 Mbit/s, the archiver stored no block for 129 s and logged nothing. Step 1 ended, and the restore could only discard the rest.

**Cause.** The client's `Follower` repeats its request without backoff while a page is arriving, and the duplicates delay the next page.

**Partial fix.** Every 10 s, the archiver warns if it still lacks a block that a validator had certified at its previous check. Step 1 waits for the end of those warnings.

**Cost.** One status query per validator every 10 s. A faulty validator can cause the warning.

**Open.** The duplicates remain, so a catch-up over such a link is slow and may not end. No test shows that.

**Test.** `archiver_logs_a_certified_block_that_it_has_not_received`.
