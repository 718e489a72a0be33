# A clock that had been set back stayed held after its correction

**Found by** the tester of the clients' record, and simulator seed 9104700 at `ca56119`, in which a batch was proposed again without end.

**Symptom.** A committee's clocks were 12 minutes slow for 2 s. On an idle shard, reads then showed a hold 40 s after its end.

**Cause.** The guard against jumps took the correction for one, so timestamps stayed 12 minutes behind until a new request arrived, or for an hour.

**Fix.** A step counts only as far as it passes the earlier timestamps, or the newest block at the start, each continued by the monotonic clock.

**Cost.** A fast clock that a process has accepted once is accepted again without a confirmation.

**Tests.** `return_of_a_slow_clock_needs_no_confirmation`, `clock_that_was_slow_at_the_start_returns_to_ledger_time_without_confirmation`.
