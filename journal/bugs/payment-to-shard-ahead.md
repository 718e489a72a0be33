# A payment to a shard that was a day ahead had no outcome

**Found by** the tester of moves, channels and sealed records.

**Symptom.** It was credited, but answered with a final `outcome_unknown`.

**Cause.** The recipient's bucket wrote no record for an id below its watermark, and the sender's record stayed `saved`. Every one-way operation had this fault.

**Fix.** From protocol 4 the recipient's shard sends the final record to the sender's bucket. That message is forwarded and parked like a receipt, and a restore derives it
from the last hop. It is no receipt, because a second final entry would have changed the index, the audit and the SDKs. If only the recipient refuses a current id, the client waits for the sender's record.

**Cost.** Such a request takes one more hop. If the jump comes after the last hop, or protocol 4 is not active, no record has the outcome. A resend then ends as [`outcome_unknown`](resend-after-recipient-clock-jump.md).

**Tests.** `payment_to_a_shard_that_is_two_days_ahead_has_an_outcome` and the others in `clock_jumps.rs`, and
`submission_and_look_up_await_the_senders_record_if_the_recipient_has_pruned_a_current_id`.
