# The plan for a step gave the fee account's shard a full share

**Found by** the runs of an [unannounced sale](../decisions/unannounced-sale.md#what-stands-in-the-way) on separate machines.

**Symptom.** With a site down, the nine slowest moves all went to the shard that executed the most entries, which we take for the fee account's. In the planner's model, that shard got 21 of 128 hot buckets, like each of the 5 others.

**Cause.** The first plan counts the hot buckets four times, but took the fee account's load as reported. That is almost nothing yet: fees follow confirmations, and the saturated source executes few.

**Fix.** If there are fees, a step's fee account counts as at least a twelfth of its hot buckets. A seller's bucket has a cost of 2 per purchase and 4 per checkout, and [a fee](../decisions/fee-shard.md#what-a-fee-costs) a quarter.
The fee account's shard gets about half a share on 6 shards, and none on 16.

| Option | Verdict |
|---|---|
| Give that shard no hot buckets | Not built. On 4 shards the others would get a third more, to avoid a load of a twelfth of the step. |
| Count the expected fees | Chosen |

**Cost.** If a step pays no fees, the other shards get up to a twelfth more of it. The model then makes no second plan.

**Test.** `first_plan_leaves_room_for_the_fees_of_a_step` in `crates/planner/tests/planner/whole_steps.rs`. The effect on a sale's latency was not measured.
