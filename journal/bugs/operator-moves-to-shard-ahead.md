# An operator's plan moved a bucket to a shard whose time was ahead

**Found by** the tester of the clients' record.

**Symptom.** After such moves to a shard that was 48 hours ahead, 28 resends of settled payments got no outcome. None was executed twice.

**Cause.** A bucket takes its destination's time, so its records expire, its sales open and its holds end. Only [the planner](planner-moves-to-shard-ahead.md) compared the shards' times, and only before a plan.

**Fix.** From protocol 4 the source has the move aborted once a bundle of the destination shows a time over 5 s above its own. The bundle with `Ready` is one of those.
The early switch does not wait for the source, so the destination allows it only if a bundle of the source proves that it is not ahead.

| Option, compared on paper | Verdict |
|---|---|
| The destination aborts if the source's time is far behind | The time in a late message or of an idle source is old, so a correct move would be aborted |
| The control state compares the times | It has only old ones too, and may itself be the shard that is ahead |
| A time per bucket that does not follow the shard's | Its sales would then never open while the shard's time stands still, and the store expires rows by one time per shard |
| **The source compares** | It executes the bundle after the destination has sent it, so a delay only reduces the difference |

**Cost.** A source whose clocks are over 5 s slow cannot be told from a destination that is ahead, so it keeps its buckets until they are corrected. A move whose source has sent nothing for 5 s before `Ready` takes one more hop.

**Later fixes.** One comparison [missed a lead](outage-hid-destination-lead.md) and [reported false ones](stale-timestamp-aborted-moves.md), so the source now repeats it.

**Tests.** `record_survives_an_operators_move_to_a_shard_that_is_two_days_ahead` and the four after it in `clock_jumps.rs`.
