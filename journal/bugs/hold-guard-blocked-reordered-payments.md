# Reordered payments stayed saved beside a hold that had ended during a stop

**Found by** the tester of the validators' fixes.

**Symptom.** After a stop of 30 minutes, 1,200 transfers were debited and none credited until a request with a new id arrived.

**Cause.** The [guard](ended-hold-stopped-payments.md) refused every bundle while segments waited behind a gap, including the one that would fill it.

**Fix.** It reads those segments, and refuses the bundle only if one of them depends on a hold.

**Cost.** While the guard is active, each bundle reads up to 1,024 segments on the protocol thread, at its sender's expense. It was not measured.

**Tests.** `reordered_payments_settle_beside_a_hold_that_ended_during_a_long_stop`, `capture_behind_a_gap_does_not_take_a_hold_that_a_read_has_shown_as_ended`.
