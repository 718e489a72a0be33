# A lagging member counted retired keys toward f

**Found by** a [review of protocol 5](attestations-survived-handover.md), by a model.

**Symptom.** f+1 keys of a member's committee could make it download a snapshot with any rows, under a true certificate. That included retired keys, for as long as the member lagged, and even on a shard that offers only certified checkpoints.

**Cause.** State sync took the first of a certified checkpoint and a snapshot that f+1 peers offer. The second is needed only until a committee has certified its first checkpoint.

**Fix.** A validator ignores an unproven offer if its own state has a checkpoint of that offer's committee. That needs no knowledge of later handovers.
It also ignores the offers and manifests of keys that it knows to be retired, until it has asked the former and the next committee for 10 s each. A running committee has answered by then.

**What remains.** The leaving member may be one of only f+1 correct ones that have the last block, and that block has no root of the state. A member cannot tell this case from one in which that key has leaked, f others are faulty and the correct ones are delayed.
So a member that is cut off from all correct ones for 20 s, or that learns of one handover and not of the next, can still be deceived by f+1 such keys. Never trusting them would stall `member_that_has_missed_the_last_block_gets_it_with_the_help_of_the_leaving_one` for good.
Closing it needs a certified root in the last block, and so a pause of the shard while it hashes its state. That was not built.

**Cost.** A handover that needs both a lagging member and the leaving one pauses its shard for 20 s more.

**Tests.** `validator_with_a_checkpoint_takes_no_snapshot_on_the_word_of_f_plus_1_keys` and `member_that_has_missed_the_last_block_trusts_the_leaving_one_only_after_asking_the_next_committee`. `member_that_is_cut_off_never_takes_the_word_of_a_retired_key` is expected to fail.
