# Step 1 of a restore waited for a block that no survivor had

**Found by** the tester of the restore fixes.

**Symptom.** After a state sync of the only survivor while the archiver was down, the archiver logged "still waiting for block" every 10 s, so step 1 never ended.

**Cause.** The warning compared only certified heights. Step 1 also waited for every warning, even "no connection" to a lost host.

**Fix.** The archiver does not warn about a validator that has answered its follower with `BlocksUnavailable` for that height, but keeps asking it. Step 1 names the warnings that count.

**Cost.** No further request. If that validator obtains the block later, its download causes no warning.

**Open.** The restore names the discarded range, but says "this host has them" although the host cannot serve all of it. That has no test.

**Test.** `archiver_does_not_wait_for_a_certified_block_that_is_unavailable`.
