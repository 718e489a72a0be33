# The planner cycled among shards that were ahead

**Found by** a model's review, and reproduced with the planner and the control state under modelled load.

**Symptom.** With 2 hot buckets, and 6 of 8 shards ahead and less loaded than the other, every move was aborted for 6 minutes. With 3 buckets and 4 such shards, the relief was only partial. With up to 3 such shards it took under a minute.

**Cause.** Each bucket is tried once per cooldown of 30 s, and a [failed destination](planner-moves-to-shard-ahead.md) was eligible again after 60 s, before the others had been tried.

**Fix.** A source's failed destinations expire together, 60 s plus the cooldown after its last abort. Other sources still avoid each for 60 s only, since the cause may be that source's slow clocks.

**Cost.** A source retries a destination after at least 90 s instead of 60 s.

**Test.** `few_hot_buckets_reach_the_only_shard_that_is_not_ahead`
