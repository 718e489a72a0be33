# The audit said NOT BALANCED during two kinds of healthy stall

- **Found by** a model's review of the audit, and reproduced on scripted chains only.
- **Symptom.** `NOT BALANCED` with a stalled channel while a shard's clocks were over a minute behind, and before protocol 4 with a parked receipt from a deleted block.
- **Cause.** A transfer whose credit was in a deleted block of the late shard was listed as in flight, so the list exceeded the total. Old value was accepted only beside a backlog, which a parked receipt does not need.
- **Fix.** A list that exceeds the total is dropped, and its value is `sent_before_window`. Parked value counts like a backlog, so that audit is [inconclusive](audit-passed-lost-receipt.md).
- **Cost.** The stalled requests are not listed in the first case.
- **Tests.** `settled_transfer_to_a_shard_that_is_far_behind_is_no_discrepancy_during_a_stall`, `old_parked_receipt_is_no_discrepancy_before_protocol_4`.
