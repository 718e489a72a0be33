# A capture from a validator's log took a hold that had ended during a long stop

**Found by** the tester of the core.

**Symptom.** All validators were killed under a load of captures, and started after 30 minutes. Reads showed no hold. Once the last validator had started, the idle shard ran rounds at full speed,
and the stop of any other validator let an old capture settle.

**Cause.** The [guard](expired-hold-after-stop.md) filters only what arrives. A validator proposed its uncommitted batches again without end, and voters postponed them only until a round needed one.

**Fix.** While a clock jump is unconfirmed, a validator discards a batch instead of proposing it again. Clients and relayers resend its items, which then pass admission.

**Cost.** In that state, an item whose vertex was late or over the budget waits for its resend.

**Test.** `capture_from_the_log_is_not_proposed_again_after_a_long_stop`
