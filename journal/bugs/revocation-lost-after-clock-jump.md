# A clock jump undid revocations

**Found** by the tester of clients and connectors. After shard 0's clocks had been 48 hours fast, a revoked credential worked again, and `credential revoke` did nothing.

**Cause.** Credentials expire by the wall clock, which returns after a correction. Revocations were pruned by ledger time, which does not.

**Fix.** In protocol 4, a revocation stays until a new one needs its room, and the command first checks by its own clock that one has expired. It also adds the lead of
ledger time to the expiry that it submits, so that a new revocation holds under protocol 3.

**Cost.** The configuration keeps up to 1,024 expired revocations of 40 bytes.

**Test.** `revocation_outlasts_a_jump_of_ledger_time`, `revocation_follows_the_wall_clock_while_ledger_time_is_ahead` and `scripts/test-clock-correction`.
