# A new payment ended as `outcome_unknown` while its sender's shard was paused

**Found by** a tester's lead, and reproduced by the fixer of the client. The recipient's shard was 2 days ahead, and the sender's was paused repeatedly for 7 s.

**Symptom.** All 80 new payments were credited, but 60 got a final `outcome_unknown`.

**Cause.** The client's own resend made a replay entry, so it took the payment for an earlier one. It then waited for the [returned outcome](payment-to-shard-ahead.md) for a
[fixed time](resend-after-recipient-clock-jump.md), in which the paused shard could not execute it.

**Fix.** After that time a submission, look-up or proof follows the segment counts of both channels, by quorum reads, until whatever was in transit has executed. It then reads the sender's record,
and ends as `outcome_unknown` only if that is still not final.

**Cost.** Four more reads before such an answer, and a timeout instead of it while either shard is stopped. Protocol 4 has a new query, for which each readable height keeps 16 bytes per shard.

**Tests.** `calls_await_a_returned_outcome_while_either_channel_is_stalled` and `segment_counts_show_a_receipt_and_its_returned_outcome_in_transit`.

## Moves and restores

**Symptom.** A sender left its shard while that was cut off from the recipient's. A resend and a look-up ended as `outcome_unknown` while the payment was in transit.
In the client's model, so did calls whose receipt was parked for a handoff or by a restore, and calls whose request a restore had discarded.

**Cause.** The two channels between the current owners show none of these.

**Fix.** If they bring no outcome, `OutcomeWait` waits until neither bucket has an unfinished handoff, and drains the channels and the restored receipts of all shards.
It starts again if the epoch has changed, as it does with every move and restore. If the sender's record is gone, a look-up returns `None` and a submission a timeout.
A call that awaits a segment count from before a restore times out.

**Cost.** `outcome_unknown` takes 2 more reads per shard, plus 6. With 3 shards, 2,000 such resends took 8.7 s instead of 6.7 s, in one run each. While any shard is stopped,
or if epochs change faster than those reads end, the call times out instead.

**Tests.** Those in `client/tests/client/outcome_wait.rs`. They replace `resend_awaits_an_outcome_that_a_third_shard_must_forward`, whose model had no third shard, so no read showed its outcome in transit.

## Restored receipts without value

**Found by** reading, as a lead. It was reproduced in the executor and in the client's model, and not with real processes.

**Symptom.** A restore has over 20,000 receipts for one shard, and those after the first commit carry no money or tickets. A call for one of them could end as `outcome_unknown` before its delivery.

**Cause.** The wait took a parked value of 0 to mean that no restored receipt was left.

**Fix.** A shard reports the number of those receipts in its own element of `Answer::SegmentCounts`, which was always 0. That replaces the check of the parked value, and changes no block.

**Tests.** `segment_counts_include_restored_receipts_without_value` and `calls_await_a_restored_receipt_on_any_shard`.
