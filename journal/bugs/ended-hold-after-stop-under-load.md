# An ended hold came back after a long stop under load

**Found by** the tester of two-phase signing and restores.

**Symptom.** After a stop of 30 minutes under load, or a restore with a receipt in transit, reads showed holds that had ended, and a payment from before the stop was rejected as `insufficient_funds`.

**Cause.** The [guard](expired-hold-after-stop.md) ended with the first entry after the start, so that a shard with fast clocks goes on serving new holds. Requests that were undecided at the stop, and restored receipts, are such entries too.

**Fix.** It ends only with an [item that it would refuse](ended-hold-stopped-payments.md), whose id and block are both over 10 s after the stop. A restored receipt is no item.

**Cost.** If clocks are over 10 minutes fast at a start, a hold from the first 10 s after the stop also makes the shard wait until they are corrected.

**Tests.** `only_a_refusable_request_from_after_the_stop_ends_the_guard`, `end_of_a_hold_stays_known_after_a_restored_receipt_and_an_old_request`,
`only_a_refusable_bundle_from_after_the_stop_ends_the_guard`, `requests_that_execute_after_a_long_stop_do_not_end_the_guard`.
