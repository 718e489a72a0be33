# A resend of a settled payment never ended after the recipient's shard jumped a day ahead

**Found by** the tester of the operator's tools.

**Symptom.** Each resend and look-up timed out, with `saved` and "the request may still settle". No money was lost.

**Cause.** Only the recipient's bucket has the final record of a payment between shards, and the jump pruned it. The client took the recipient's refusal to mean that the
[outcome returns to the sender's record](payment-to-shard-ahead.md), which happens only if the last hop follows the jump.

**Fix.** A resend, look-up or proof waits for a returned outcome for 3 s or 20 round trips, and until the id is 10 s old. It then ends as `outcome_unknown`, as it does when
the sender's shard jumps. That answer is true whenever it is given: the request does not execute again, and the index has its outcome. The import of an old journal
does not take such a request for one that was never sent.

The outcome itself is not recovered. Returning every outcome to the sender would add a hop to every payment between shards. Nor does a sender's record that stays `saved`
prove a success, because a move may still hold the receipt or its return.

**Cost.** That wait alone [ended calls too early](paused-sender-got-outcome-unknown.md) if a shard was stalled.

**Tests.** `resend_and_look_up_end_as_outcome_unknown_if_the_recipient_has_pruned_the_only_final_record`.

**Verdict.** It is a [limit](../../docs/guarantees.md). It needs over f wrong clocks, and a shard cannot tell their jump from a day that has passed. A copy at the sender would expire when that shard jumps, and records that never expire are unbounded.
`jump_of_the_recipients_shard_expires_the_outcome_but_repeats_no_payment` tests the stated behavior.
