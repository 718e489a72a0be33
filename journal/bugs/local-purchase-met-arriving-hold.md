# A purchase on the destination met a seat hold that had ended during a long stop

**Found by** the tester of the clients' record.

**Symptom.** An issuer's handoff was in transit when the network stopped for 30 minutes. An old purchase by an account of the destination was rejected as `seat_unavailable`, 25 minutes after the hold's end.

**Cause.** The [guard](handoff-brought-ended-hold.md) held back only bundles for an awaited bucket. A request was admitted before the handoff, and executed after it.

**Fix.** Admission and voters treat a request like its receipt, if its counterparty is in such a bucket.

**Open.** After a start with fast clocks, which [looks the same](fast-clock-start-hides-hold.md), those requests are refused as `overloaded` until the move ends, even while the source serves the bucket.
Admitting them until the switch is unsafe, because the switch and the handoff can execute in one commit.

**Tests.** `local_purchase_awaits_the_handoff_of_its_seller` and `local_ticket_transfer_does_not_await_the_handoff_of_its_recipient`.
`purchase_is_admitted_during_a_move_after_a_start_with_fast_clocks` is expected to fail.

**Closed** by [one time for blocks and reads](../decisions/one-time.md), which removed the guard.
