# After a start with fast clocks during a move, reads omitted a new hold

**Found by** the tester of the clients' record.

**Symptom.** A shard without holds restarted with clocks that were 2 hours fast, while an empty bucket moved to it. Reads omitted its next hold, and it then served only payments.

**Cause.** Until 10 s after a handoff, the request for that hold could not end the guard, so the hold activated it.

**Fix.** That request ends the guard, except for the [holds that the bucket brought](guard-ended-after-handoff.md).

**Test.** `new_hold_is_shown_after_a_start_with_fast_clocks_during_a_move`
