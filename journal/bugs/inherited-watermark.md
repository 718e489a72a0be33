# An account that left a shard that was a day ahead could use no id

**Found by** the tester of moves, channels and sealed records.

**Symptom.** Current ids were `outcome_unknown`, and later ones `id_in_future`.

**Cause.** The bucket inherited the watermark, but the limit on future ids followed the new shard's ledger time.

**Fix.** From protocol 4 that limit follows the inherited time, as expiries already did. Lowering the watermark would have let refused ids execute. A shard lists the inherited
times, the Rust client dates ids by them, and the gateway passes them to the SDKs, which accept none above a certified ledger time.

**Cost.** A command makes one more read. Such a bucket's records are not sealed until its new shard has caught up. A running client's first request after the move may still be refused.

**Tests.** `account_that_leaves_a_shard_that_is_two_days_ahead_can_send_a_request`, `id_time_follows_the_time_that_the_senders_bucket_has_inherited`, the SDKs' tests of
the id clock, and `scripts/test-clock-correction`.
