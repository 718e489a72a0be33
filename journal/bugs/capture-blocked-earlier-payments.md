# After a long stop, a capture blocked the payments ahead of it

**Found by** the tester of the last fixes.

**Symptom.** A channel had 590 payments and then a capture of a hold that had ended. None was credited until a request with a new id arrived.

**Cause.** The [guard](ended-hold-stopped-payments.md) refused a whole bundle for one segment.

**Fix.** It cuts the bundle before that segment. Payments in the capture's own segment still wait with it.

**Cost.** While the guard is active, each bundle is charged once more to its sender.

**Test.** `payment_ahead_of_a_capture_settles_after_a_long_stop`.
