# An ended hold came back after a restore, or after a move and a long stop

**Found by** the tester of the operator's tools.

**Symptom.** 28 minutes after their end, reads showed a hold of money and held seats. A payment that was signed before the stop and resent after it was rejected for good as `insufficient_funds`.

**Cause.** The [guard for holds that end during a stop](expired-hold-after-stop.md) relied on the expiry ticks. A restore drops those, a move does not carry them, and a shard keeps only the first 8,192.

**Fix.** After a stop of over 10 minutes, a validator reads the ends of all holds from the rows of its buckets, once, and again after a bucket has arrived. No replicated state changes.

**Cost.** That read takes the protocol thread for one scan of the rows of reserves and of seat blocks. It was not measured.

**Tests.** `ends_of_holds_are_known_after_a_move_and_after_a_restore` and `moved_hold_that_ended_during_a_long_stop_is_not_shown_and_blocks_no_old_request`.
