# The planner moved buckets off slow shards, and too few off a hot one

**Found by** the runs on separate machines, and a tester of overload, a model.

**Symptom.** The on-sale at 300,000/s made 464 moves instead of 104. The first plan for an unannounced sale moved 86 of 107 buckets, and its shard stayed saturated.
The fee account's bucket was moved with its load. A hot shard whose report was 4 s late gave no buckets.

**Cause.** The planner took executed and refused work for demand. Refusals on all buckets of a slow shard looked like a sale that fills it, and its catch-up like a step. A saturated shard
looked less loaded than it was.

**Fix.** Shards are always scaled to one level, except for an excess that no owed work and no resends explain. Ordinary buckets and the fee account's stay. A step's hot buckets are divided evenly.
[The decision](../decisions/planner-steps.md) has the options.

**Cost.** A step causes about a tenth more moves.

The fix [hid a small sale](small-sale-hidden-by-overload.md) during an overload.

**Tests.** `slow_shards.rs` and `whole_steps.rs` in `crates/planner/tests/planner`.
