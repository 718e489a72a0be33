# A recovery point per shard

## The problem

Four different faults stopped the archiving of inputs, and no check noticed any of them. One restore lost 171,300 of 315,900 settled payments. Each could be fixed, but the next would be as silent.

## The rule

The recovery height of a shard is the last block that a complete checkpoint, the stored commits after it and their buckets reach. `ShardInputs::get_recovery_height` states it.
The lag is how long the oldest certified block above it has waited. Deletion uses the same lag to decide whether commits have continued a checkpoint.

## Options

None of these was measured; they were rejected by the cases in the second column.

| Option | Why not |
|---|---|
| A timeout on the tasks that store inputs | The stalled follower's rounds succeeded, and the copy of a large bucket is one long round. |
| The age of the last stored commit | It grows on an idle shard, and ignores buckets and gaps. |
| The wall clock minus the ledger time of the first unrestorable block | A wrong clock on the archiver's machine fires or hides the alert. |
| Heights from the block follower alone | The lag is 0 whenever that follower is stuck too. |
| A read-back of all inputs at each start | It takes about as long as the new checkpoint that a start stores anyway. |

So a thread of its own asks the validators for their heights, and takes the one that f+1 have reached. It measures waits with the monotonic clock, and adds the span of ledger time among the waiting blocks, which covers an outage before its start.
If fewer than f+1 answer, the lag grows, since blocks may be waiting.

With a segment every 8 s, samples of the lag at light load reached 7.87 s, and the fetch and the write come on top of the interval. So the intervals are now 2.5 and 7.5 s, for up to a fifth more writes.

## Limits

- The archiver executes nothing. Only a rehearsal proves the height.
- After a start, the height was that of the last restore until a checkpoint was stored. The archiver [now lists the earlier inputs](../bugs/restarted-archiver-reported-no-recovery-point.md).
- The lag is per shard, and a restore also drops what depends on a lost block. The alert therefore fires for any shard.
