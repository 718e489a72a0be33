# The audit gave no verdict while a handoff was on a stalled channel

**Found by** a review of the fix for [overlapping moves](audit-overlapping-moves.md).

**Symptom.** With all shards answering, and the links between two of them cut after a switch, `mojave audit` ended with "found no consistent cut".

**Cause.** It took the value of a moving bucket only from the block that activates it, and needed every shard in the control state's epoch.

**Fix.** If nothing arrives for 3 s and a channel has a backlog, the value is the change in the source's totals at its cut. A shard that has not got the epoch's marker is audited in its own epoch,
unless it starts the next one meanwhile.

**Cost.** Such an audit waits 3 s, or 6 s for both. If the blocks of the cut are deleted, the bucket's value is part of `sent_before_window`, like that of an old stalled payment.

**Tests.** `handoff_on_a_stalled_channel_balances_only_with_the_value_that_left_its_source` and the three after it.
