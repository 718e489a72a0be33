# A hold that had ended during a long stop was captured

**Found by** the tester of the ledger's rules.

**Symptom.** After a stop of 15 minutes, a capture with an old id took a hold that had ended 10 minutes before. Reads still showed the hold, and the idle shard made 60 empty blocks per second. A scan token was redeemed likewise.

**Cause.** The clock guard holds ledger time back until a request confirms the wall clock, and protected only `expires_at_ms`. The tick for the hold's end was due by the wall clock, but its blocks got the held time.

**Fix.** While a jump is unconfirmed, admission refuses what uses a hold, and treats a token's expiry like the request's. Voters demand the same times of a faulty author. Ticks for holds follow the validator's own timestamps, and back off if they do not end the hold. If a hold has ended during the stop, reads use the wall clock, and the shard orders nothing until that is confirmed.

| Option for reads, compared on paper | Verdict |
|---|---|
| Let the end of a hold advance the held time | Under fast clocks one distant hold moves ledger time there, for good |
| Let the reader's clock confirm the jump | A gateway often has the validators' time source, so any read would defeat the guard |
| Refuse the read | A plain restart of a quiet network would answer no read of holds for an hour |
| **Read at the wall clock** | It changes no state. It is wrong only if the clocks are fast at a start. |

The first version changed only the reads. The tester of this fix showed that an old request then met the hold that a read had omitted, that a capture in transit from another
shard still took it, and that the resends of a refused capture postponed the acceptance of the clock without end. Only a newer id does that now.

**Cost.** While f+1 clocks are over 10 minutes fast, captures, purchases of held seats and scans are refused, as requests with an expiry already were. If they are so fast at a start, a shard with a pending hold serves only [payments](ended-hold-stopped-payments.md) until they are corrected. After a long stop, a resend of a capture [waits](capture-waits-after-stop.md) for the shard's first new request, or for an hour.

**Test.** `hold_that_ended_during_a_long_stop_is_not_captured`, `token_that_expired_during_a_long_stop_redeems_no_ticket`, `idle_shard_shows_no_hold_that_ended_during_a_long_stop_and_stays_quiet`, `hold_that_a_read_has_shown_as_ended_blocks_no_old_request`, `capture_in_transit_does_not_take_a_hold_that_a_read_has_shown_as_ended`, `resends_do_not_postpone_the_acceptance_of_the_wall_clock` and `one_fast_clock_orders_few_blocks_for_a_hold`
