# A restore lost the dependencies that passed through a retired shard

**Found by** a [review of protocol 5](../decisions/review-of-protocol-5.md).

**Symptom.** Shard 1 paid 7 to a bucket of shard 2, the bucket moved to shard 0, and shard 2 retired, while shards 0 and 1 could not reach each other.
With only older disks of shard 1, the plan kept the credit without the debit: the cut held 1,020,007 of a supply of 1,020,000.

**Cause.** The planner counted every block of a retired shard as executed, so that a restore would not need that shard's inputs. It thereby also dropped what those blocks depend on.

| Option | Verdict |
|---|---|
| Skip a dependency only in a shard that has executed the retirement, as the review proposed | A shard whose checkpoint precedes the retirement would need the retired shard's last commits, which an archiver does not wait for. It also misses a control shard whose checkpoint has the retirement. |
| Never skip one | The same, for every restore |
| **Skip them, and check afterwards that every other shard has executed the retirement** | If so, each has everything that it has exchanged with the retired shard. If not, the plan is repeated with that shard as an ordinary one. |

In the second attempt the control shard keeps the retirement only if the retired shard's replay has passed its recorded height. A cut without it needs the earlier `genesis.json`, as the error says.

The comparison of channels had a second fault, found by reading. Closing a channel marks its segments as acknowledged, so a shard that had executed a retirement which `genesis.json` lacked could seem ahead of its peer at every checkpoint.
The comparison now uses the replayed governance.

**Tests.** `cut_keeps_a_retirement_only_with_the_blocks_on_which_the_retired_shard_depends` in `crates/simulator/tests/simulator/restore_plans.rs`, from genesis and from checkpoints.
