# The planner moved a sale's buckets to a stopped shard

**Found by** a tester of overload, a model. With shard 3 stopped for 12 s, a sale on shard 1 sent 50, 20 and 35 of about 100 moves there, and they were still stuck 20 s later. The source counted
them as gone, so it stayed the hottest shard. Release 0.2.0 passes.

**Cause.** The planner takes a shard without load for a stopped one. Under protocol 6, the [inflows](../decisions/planner-steps.md) that other shards report raise a bucket's load. One merchant on the stopped shard who kept
getting payments gave it a small load, so it looked like the idlest running shard.

**Fix.** A shard whose own report is outdated, while those of most shards are current, has no inflow. Refused requests never had this effect, since they count at most 3 times the executed load.

The first version dropped the inflow of every shard with an outdated report. That also hid a step on an idle network, which two tests of execution showed.

**Test.** `whole_steps::stopped_shard_gets_no_bucket_although_others_send_to_it` in the planner's model failed without the fix.

This fix covered one case only. The planner now also [asks the validators](stopped-shard-inferred-from-load.md).
