# A payment to a shard that is a day ahead has no outcome

**Found by** the tester of moves, channels and sealed records.

**Symptom.** It is credited, but answered with a final `outcome_unknown`.

**Cause.** The recipient's bucket writes no record for an id below its watermark, and the sender's record stays `saved`.

**Not fixed.** No fix has been tried. The recipient's shard could send the outcome back to the sender's record, which needs a new channel message.

**Test.** `payment_to_a_shard_that_is_two_days_ahead_has_an_outcome` is expected to fail.
