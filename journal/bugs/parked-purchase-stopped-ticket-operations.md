# After a start with fast clocks, a parked purchase stopped the shard's ticket operations

**Found by** the tester of the clients' record. **Partly open.**

**Symptom.** A destination without holds restarted with clocks that were 2 hours fast, and had parked one purchase for a handoff. Until the clocks were corrected, the bucket was unavailable and the shard served only payments.

**Cause.** A parked receipt [may meet an ended hold](handoff-brought-ended-hold.md) of its bucket, and it activated the guard for the whole shard.

**Fix.** It holds back only the handoff of its bucket. A first version held back all, which made a later move's bucket unavailable. A purchase that arrives after the start [is not parked](local-purchase-met-arriving-hold.md).

**Open.** If the receipt was parked before the start, the bucket and the channel from its source still wait for the correction. The validators [cannot tell](fast-clock-start-hides-hold.md) that start from a long stop.
They could release a bucket whose staged copy has no hold. That was rejected on paper: a delta that was undecided at the stop can add a hold after the handoff is admitted, so a wait would become a wrong capture.

**Tests.** `parked_purchase_does_not_block_other_buckets_after_a_start_with_fast_clocks` and `parked_purchase_does_not_block_the_handoff_of_another_bucket`. `parked_purchase_does_not_block_its_handoff_after_a_start_with_fast_clocks` is expected to fail.

**Closed** by [one time for blocks and reads](../decisions/one-time.md), which removed the guard.
