# A snapshot of the validators needed 2f+1 of them

**Found by** the tester of backup and restore.

**Symptom.** The store had lost an old segment, and an idle shard of 4 then lost two disks. `--from-validators` waited for 10 minutes and failed, so a restore could only discard everything after the gap.

**Cause.** It accepted only a snapshot above the archive's last block, which takes a new block.

**Fix.** For a shard without a quorum it logs a warning, and takes the last snapshot that f+1 survivors share, if no gap follows it.

**Cost.** Up to 5 s per shard with a member that does not answer.

**Open.** Survivors cannot make another snapshot. If their last one has a message in transit to or from another shard, as is likely even after an idle period, the command waits 30 s for a quorum, and then fails and names the shard.
The import accepts only a cut with empty channels. An import of channels, moves and epochs in transit was not attempted.

**Tests.** `last_snapshot_of_survivors_is_not_chosen_if_a_gap_follows_it`, `last_snapshot_of_f_plus_1_survivors_replaces_lost_blocks`. `last_snapshot_of_f_plus_1_survivors_is_stored_with_a_receipt_in_transit` is expected to fail, after it has checked that error.
