# A move did not end while ledger time stood still

**Found by** the tester of moves, channels and sealed records.

**Symptom.** With one destination validator down, a move waited for as long as the clocks had been fast.

**Cause.** The grace period was measured in ledger time.

**Fix.** From protocol 4 it is measured on the [shard timer](residue-unsealed-after-correction.md).

**Cost.** None.

**Test.** `grace_period_ends_while_ledger_time_stands_still`
