# The planner inferred a stopped shard from its load

**Found by** a tester of [the previous fix](inflow-hid-stopped-shard.md), a model. On real processes, a sale sent 38 moves to a stopped shard that had just been added, and 72 to a stopped shard of a
network that had retired another. A stopped shard of two was missed too.

**Cause.** A shard counted as stopped if it had no load while most others had some. An added shard with under half its share was exempt, retired shards counted as idle ones, and one of two is no majority.

**Fix.** The planner asks every validator for its status once per second. A shard gives or gets buckets only while 2f+1 have answered one of their last two requests, and gets them only while f+1 are ready.
A source need not be ready, since an overloaded one may lag. The first requests go out before the first read of the control state, so they delay no plan.

The rule for a shard without load stays, among the shards that accept buckets, but only means that its load is unknown: a running hot shard's
reports were missing for 11 s in one trace, and it would have looked like the idlest destination.

**Cost.** One status request per validator and second, and a connection from the planner to each. A stop is noticed after two failed requests, each of which may take a timeout of 2 s or more.

**Test.** `stopped_shards` in the planner's model. Four of its six cases failed without the fix, and the other two cover what the old rules caught. The tester's script now counts 0 moves in both cases.
`shard_changes::added_shard_that_does_not_run_gets_one_move_at_a_time` now uses a shard that answers but completes no move, since a stopped one gets no move at all.

**A rule that we deleted too early.** This fix first removed the rule that hides a silent shard's inflow. A third tester, a model, then cut a shard off from the other shards but not from the planner. It answered, had a merchant's
inflow as its only load, and got 35 and 16 moves. The rule is back, and `isolated_shard_gets_no_bucket_although_others_send_to_it` failed without it. It needs reports of over half of all shards, retired ones included.
