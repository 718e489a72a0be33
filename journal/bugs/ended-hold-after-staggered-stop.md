# An ended hold came back after a long stop if one host had stopped earlier

**Found by** the tester of the operator's tools.

**Symptom.** One host stopped 15 s before the others, and all started 30 minutes later. A read showed no hold, but a payment from before the stop was rejected for good as
`insufficient_funds`, and a capture in transit took the hold 25 minutes after its end.

**Cause.** The [guard](expired-hold-after-stop.md) ends with an entry that is [over 10 s after the stop](ended-hold-after-stop-under-load.md), and a validator took its own last block for the stop.
The entries that it had missed thus ended its guard, and it ordered what its peers refused. So did one with an empty disk.

**Fix.** The replies to the query for forgotten votes show the round that the committee had reached at the start. Each block up to that round, and each snapshot from peers, raises the time of the stop.
No rule that decides a block changes.

**Cost.** A validator whose own clock is over 10 minutes fast at its start keeps the guard for at least 10 s after that start or a state sync, if a hold is pending. Before, missed traffic counted.

**Tests.** `validator_that_stopped_earlier_orders_no_old_request_against_an_ended_hold`, `validator_that_syncs_its_state_orders_no_old_request_against_an_ended_hold`.
`shard_that_started_with_fast_clocks_keeps_serving_after_a_new_hold` shows that the guard still ends.
