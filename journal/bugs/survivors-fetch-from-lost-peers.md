# Survivors catch up too slowly for step 1 of a restore

**Found by** the tester of two-phase signing and restores.

**Symptom.** Three of ten validators were down for 25 s, and six others then lost their disks. The three executed about 30 blocks per second, so they had not reached the signer's
last block after the minute that step 1 prescribed. The restore lost 2 to 5 settled transfers.

**Cause.** Each batch was requested from a random voter, and most voters were lost. A repeated request could also wait 16 s for f+1 pongs, of which only f can come. Nothing showed the operator that step 1 was unfinished.

**Fix.**

- While too few peers for a quorum have sent a message in the last 3 s, batches are requested from those first, and their pongs suffice.
- `mojave status` lists the round and the heights of each survivor of a shard without a quorum. Step 1 ends when those stand still.
- A restore counts the decided commits whose batches a log lacks as known blocks, so it discards none without consent. Such a directory was already not intact.

**Result.** In the test's simulated time, the catch-up takes 1.7 s instead of 12.6 s. On real processes, one run each, 10 s after their start the three were 45 blocks behind instead of about 1,350.

**Cost.** None while a quorum is reachable. Step 1 still ends on the operator's observation: the restore cannot tell a tentative block that was lost from one that was never certified.

**Tests.** `survivors_without_a_quorum_request_each_batch_from_a_peer_that_runs`, `decided_commits_whose_batches_are_not_fetched_are_not_discarded_without_consent`,
`settled_transfers_whose_certificates_no_survivor_has_are_restored`.
