# Work that was due waited for the clock to reach ledger time

**Found by** the tester of admitted bugs.

**Symptom.** After clocks that were 9 minutes fast had been corrected, saved payments stayed parked on a restarted idle shard, and a restored network made no first block.

**Cause.** Work that was due now had the newest ledger time as its deadline, which the validator compared with its own clock.

**Fix.** A validator turns a deadline of the shard's work into a delay from the newest block, and measures it on its monotonic clock. That needs no new protocol.

**Cost.** None.

**Test.** `move_ends_without_one_validator_while_ledger_time_stands_still`, whose destination restarts after the correction
