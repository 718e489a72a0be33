# An overload anywhere hid a small sale on all buckets of a shard

**Found by** the developer of the [fix for slow shards](planner-moves-off-slow-shards.md), a model, who left an expected failure.

**Symptom.** In the planner's model, one account was overloaded, and a sale then raised all 128 buckets of another shard to 2.2 times their load. Nothing moved.

**Cause.** A bucket's load includes refused requests, and so resends. During any refusals the planner therefore ignored every level below 3 times the ordinary one, also that of a shard
for which nothing was refused.

**Fix.** No resend raises what a shard executes. `refusals.rs` derives a lower bound of that from the refusals, and a second account of owed work follows it. The excess counts once it is 1.5 times
the peak of the median level for 3 s, and pays off no backlog.

| Condition | Reason |
|---|---|
| A separate account of owed work | Resends raise the reported level of a slow shard, which cancels its debt in the first account |
| Not while the shard's hot accounts are refused | Their customers pass more often on that shard, which raises its level |
| For 3 s | Without it, the first shard to report a fourfold rise of all traffic got a plan, in `first_plan_divides_a_saturating_step_evenly` |

**Limit.** The view does not say which shard has refused its own wallets, so all those refusals are subtracted from each shard. With a sale of 2.4 times the ordinary load, a capacity of twice that load, and another shard that refuses two thirds of
its wallets' requests, the bound stays below 1.5 and nothing moves. Refusals per shard in the view would be exact, but change a query's reply. A shard that executes less than 1.5 times the level cannot be told from a slow one.

**Tests.** In `slow_shards.rs`, `small_sale_on_every_bucket_of_a_shard_is_spread_during_an_overload` and `small_sale_that_saturates_every_bucket_of_a_shard_is_spread` fail without the fix.
`shard_that_catches_up_after_resends_during_an_overload_is_left_alone` guards the other direction, and `small_sale_is_spread_while_another_shard_refuses_most_of_its_wallets` is expected to fail. The fix was not run on real processes.
