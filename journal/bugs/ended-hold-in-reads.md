# Reads showed holds that had ended

**Found by** the testers of admitted bugs, of backup and restore, and of the ledger's rules.

**Symptom.** An idle shard showed an ended hold after a move, after a restore, and if over 8,192 ends were pending.

**Cause.** Reads have the time of the newest block, and the list of times at which an idle shard makes one is not part of a bucket, is not rebuilt by a restore, and has a limit.

**Fix.** If a block is followed by an idle period, of 3 s and 16 round trips, and the answer would differ at its end, the validator refuses that height and orders a tick. The client then reads the new block. That covers every way in which a time can be missing from the list, and changes no rule.

The tester of this fix found two faults in its first version. That took any block over 3 s old for idleness, so at a round trip of 2 s a busy seat map was never readable. And a restored validator, whose log is empty, held its clock at the time of genesis; it now starts from its snapshot's.

**Cost.** Such a read takes one block longer. A read of holds on an idle shard is evaluated twice.

**Test.** `idle_shard_shows_no_hold_that_ended_after_its_bucket_arrived`, `distant_client_reads_an_account_whose_holds_keep_ending`, `restored_validator_compares_its_clock_with_the_time_of_the_cut`
