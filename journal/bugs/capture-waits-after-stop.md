# An old capture waits for a shard's first new request after a long stop

**Found by** the tester of the fix for [holds that end during a stop](expired-hold-after-stop.md).

**Symptom.** After a stop of over 10 minutes, a capture or a purchase of held seats with an id from before the stop is refused as `overloaded`, until the shard gets a request with a current id, or for an hour.
A capture with a current id confirms the wall clock itself, and does not wait.

**Cause.** Take a shard that stopped at T with a hold that ends at T + 5 min. It starts with wall clocks at T + D, and gets a capture whose id is from T. Two histories give its validators exactly this input:

| History | The right answer | The other answer |
|---|---|---|
| The stop lasted D | `hold_not_found` | It takes money that the payer was promised back |
| The stop was short, and the clocks are D fast | `settled` | It needs a ledger time past the hold's end, which cannot be lowered again. Sales open and records expire early, and the payee loses a valid hold. |

**Open.** No answer is right in both, so the shard needs a reading of another clock first. The request has none, and no rule of the validators can replace it.

| Option, compared on paper | Verdict |
|---|---|
| The gateway's clock confirms the jump | It often has the validators' time source, so one capture would defeat the guard |
| The host's time since boot gives the length of the stop | It is lost if the stop includes a reboot |
| Admit the capture if its hold outlasts the wall clock too | Only the payer's shard has the hold. It would have to stop a channel at the other captures, and with it all payments behind them, for as long as clocks are fast. For a payer on the sender's shard it is possible, but voters would need the executed state; that was not tried. |
| A shorter `clock_confirmation_timeout` | It is also the time that an operator has to correct fast clocks on a quiet shard |

Any request with a current id ends the wait, such as a transfer of 0 from the payee to itself.

**Tests.** `old_capture_gets_an_outcome_as_the_first_request_after_a_long_stop` is expected to fail. `capture_with_a_new_id_settles_as_the_first_request_after_a_long_stop` passes.

**Closed** by [one time for blocks and reads](../decisions/one-time.md), which removed the guard.
