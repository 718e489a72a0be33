# Reads showed holds that had ended

**Found by** the testers of admitted bugs, of backup and restore, and of the ledger's rules.

**Symptom.** An idle shard showed an ended hold after a move, after a restore, and if over 8,192 ends were pending.

**Cause.** Reads have the time of the newest block, and the list of times at which an idle shard makes one is not part of a bucket, is not rebuilt by a restore, and has a limit.

**Fix.** If a block is over 3 s old and the answer would differ at the validator's own time, the validator refuses that height and orders a tick. The client then reads the new block. That covers every way in which a time can be missing from the list, and changes no rule.

**Cost.** Such a read takes one block longer. Any read of holds at an old block is evaluated twice.

**Test.** `idle_shard_shows_no_hold_that_ended_after_its_bucket_arrived`
