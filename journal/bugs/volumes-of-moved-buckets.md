# A clock jump deleted the volumes of buckets that had left

**Found by** the tester of moves, channels and sealed records.

**Symptom.** After shard 1 jumped 48 hours ahead, shard 0 could not answer a resend that was a minute old, for a bucket that had come from shard 1.

**Cause.** A volume expired by the ledger time of the shard that had sealed it, while its ids expire by that of their owner.

**Fix.** From protocol 4, a volume that may have records of a departed bucket also stays for as many snapshot intervals as the retention period has. A jump counts as one. Asking the owners for their time was rejected: an idle owner's time stands still, so nothing would bound the volumes.

**Cost.** A quiet shard keeps such volumes for longer, but never more than a busy one has. Volumes from before the activation count as shared, so they stay for up to one more retention period.

**Test.** `clock_jump_deletes_no_volume_of_a_bucket_that_has_left`
