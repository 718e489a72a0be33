# Every tick was late after slow clocks were corrected

**Found by** the tester of the ledger's rules.

**Symptom.** After a correction by 5 minutes, holds of 2 s stayed in reads and a move did not end.

**Cause.** Ticks compared ledger time with the monotonic clock, which a step does not move.

**Fix.** The tick for the end of a hold follows the timestamps of consensus, and all others are delays. The simulator has a fault that steps a clock in either direction.

**Cost.** None.

**Test.** `hold_ends_on_time_after_slow_clocks_are_corrected`
