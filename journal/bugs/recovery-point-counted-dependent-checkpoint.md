# The recovery point counted a checkpoint that no restore could use

**Found by** the independent check's schedule of restores, which a model ran.

**Symptom.** After a restart of all validators, every shard had a gap in its commits. Two stored a new checkpoint and reported it, and the third had none yet. The plan could not use a checkpoint that depended on the third,
so it ended before the gap. By reading, that can be earlier than the recovery point of any shard, so the largest lag understated the loss. The plan also blamed only a missing commit.

**Cause.** Each shard's recovery point followed its own inputs. That suffices while commits are continuous, since a cut can end at any of them. After a gap it cannot.

**Fix.** The first checkpoint after a gap, or that of an earlier process, counts once the inputs of every other shard reach the time at which it was stored. All such checkpoints are confirmed together, since each may rely on another.
The plan names a checkpoint that it has given up.

**Cost.** The recovery point returns up to one segment later. After a gap or a start of the archiver, a shard that is down holds back the reported point of the others.

**Test.** `checkpoint_after_a_gap_counts_once_the_other_shards_reach_its_time`.
