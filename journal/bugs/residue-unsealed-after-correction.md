# A residue was not sealed while ledger time stood still

**Found by** the tester of moves, channels and sealed records.

**Symptom.** After fast clocks were corrected, a moved bucket refused resends and new ids for minutes.

**Cause.** The snapshot that starts the seal was due at a ledger time.

**Fix.** From protocol 4, snapshots and seals follow the shard timer, which adds the progress of the commits' timestamps while they are over 10 s behind ledger time. Summing every forward step instead would make the timer run fast whenever skewed clocks alternate.

**Cost.** The timer still stands for the last 10 s of a correction.

**Test.** `residue_is_sealed_while_ledger_time_stands_still`
