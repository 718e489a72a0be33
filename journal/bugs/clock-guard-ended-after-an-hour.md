# The guard against clock jumps was off after an hour of uptime

**Found by** the tester of the validators' fixes, before the cause was released.

**Symptom.** After 61 minutes, a committee's clocks were 2 days fast for 3 s. Ledger time followed them, which ended holds and pruned records.

**Cause.** The [limit on a step](corrected-clock-stayed-held.md) read the new jump back before its timeout was restarted. Once the first timeout had passed, it read 0.

**Fix.** The limit applies before the jump is stored.

**Cost.** None.

**Test.** `jump_is_held_back_after_any_uptime`.
