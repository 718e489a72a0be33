# A first submission waited without end for a pruned outcome

**Found** by a simulator seed with a retention of 6 s and skewed clocks. A request was saved, and its recipient's shard refused the watch as pruned. The call ended only at its timeout.

**Cause.** The id was still current by the client's clock, so the client awaited the [returned outcome](payment-to-shard-ahead.md). Only a [resend](resend-after-recipient-clock-jump.md) had a deadline for that.

**Fix.** A first submission waits until the retention of its id ends, and then gets `outcome_unknown`, as it would from a refusal at that time.

**Cost.** None.

**Test.** `first_submission_ends_with_the_retention_of_its_id_if_the_recipient_has_pruned_the_outcome`.
