# No record was sealed after fast clocks were corrected

**Found by** a tester of the core, a model, on real processes.

**Symptom.** After all clocks had been an hour fast, a shard wrote 1 volume in 24 seal periods, and its state grew by 55 bytes per transfer until real time had caught up.

**Cause.** A seal takes the ids from before the ledger time of the previous one. That time stood still, and clients date every id by it.

**Fix.** From protocol 6, a ledger time that stands still gains 1 ms per snapshot interval of the shard's timer. The SDKs refresh a lead as soon as an outcome is later than it.
Archived blocks, which also stayed for the whole standstill, are now deleted a minute later by the local clock.
Sealing the ids of the present time instead would make every new request need a proof of its absence from all those volumes.

**Cost.** The standstill lasts longer by 1 ms per interval, at most 1%. An SDK of 0.2.0 refreshes its leads only on reads, so one that only submits keeps an old time. Its requests then are late ones, which need a witness, stay in the state as before, and are limited to 2^20 per account and retention period.

**Tests.** `new_records_are_sealed_while_ledger_time_stands_still`, which shows both protocols, and the script `records_unsealed_after_clock_correction`, which gives 10 new volumes in 40 s against 1 before.
