# The check of scans in transit rejected valid ones, and released expired ones too early

**Found by** the tester of [that check](scan-in-transit-used-expired-token.md).

**Symptom.** After a shard's clocks had stepped an hour ahead, a valid scan from another shard blocked its channel for 30 s and ended as `token_expired`.
After a real stop, 1 to 10 of 250 expired scans still settled.

**Cause.** The check applied during any unconfirmed jump. It ended when the validator's timestamp passed the expiry, but a block's time is some rounds older.

**Fix.** It applies only after a long stop, and until the timestamp is a stall duration past the expiry. Voters apply it too.

**Cost.** A [start with fast clocks](fast-clock-start-hides-hold.md) equals a long stop, so it still rejects such scans.

**Test.** `scan_from_another_shard_settles_after_clocks_step_ahead` and `scan_in_transit_is_released_only_after_the_block_time_has_passed_its_expiry`
