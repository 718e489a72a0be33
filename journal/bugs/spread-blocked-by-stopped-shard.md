# A switched move to a stopped shard blocked `plan spread`

**Found by** the tester of the clients' fixes.

**Symptom.** Each run exited with 1 after 31 s and moved nothing between the healthy shards.

**Cause.** Since [the fix for repeated plans](repeated-plan-ignored-unfinished-move.md), it first awaited every switched move of its buckets.

**Fix.** It awaits only the moves between shards with a quorum.

**Cost.** It exits with 0, after its warning about the stopped shard, while that shard's move is unfinished.

**Test.** `spread_awaits_no_switched_move_of_a_stopped_shard`, a unit test.
