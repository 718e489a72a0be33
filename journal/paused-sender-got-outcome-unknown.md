# A new payment ended as `outcome_unknown` while its sender's shard was paused

**Found by** a tester's lead, and reproduced by the fixer of the client. The recipient's shard was 2 days ahead, and the sender's was paused repeatedly for 7 s.

**Symptom.** All 80 new payments were credited, but 60 got a final `outcome_unknown`.

**Cause.** The client's own resend made a replay entry, so it took the payment for an earlier one. It then waited for the [returned outcome](payment-to-shard-ahead.md) for a
[fixed time](resend-after-recipient-clock-jump.md), in which the paused shard could not execute it.

**Fix.** After that time a submission, look-up or proof follows the segment counts of both channels, by quorum reads, until whatever was in transit has executed. It then reads the sender's record,
and ends as `outcome_unknown` only if that is still not final.

**Cost.** Four more reads before such an answer, and a timeout instead of it while either shard is stopped. Protocol 4 has a new query, for which each readable height keeps 16 bytes per shard.

**Limit.** A receipt or outcome that a third shard must forward after a move gets only the fixed time. If that shard is stopped, the call ends as `outcome_unknown`, and a later resend gets the outcome.

**Tests.** `calls_await_a_returned_outcome_while_either_channel_is_stalled` and `segment_counts_show_a_receipt_and_its_returned_outcome_in_transit`.
`resend_awaits_an_outcome_that_a_third_shard_must_forward` is expected to fail.
