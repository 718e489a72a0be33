# A restore lost a settled transfer if a survivor had started a state sync

**Found by** the tester of the operator's tools.

**Symptom.** A validator was cut off for 11 s during its catch-up, and then chose a snapshot. Two of the other three lost their disks before the download ended, just after a transfer had settled.
That survivor never executed again. The restore exited with 0, reported no discarded block, and lacked the transfer.

**Cause.** The signer logs no prepared certificate while all peers can catch up from its log. But a chosen snapshot blocks execution, its download needs f+1 sources, and only a refusal ended it.
The test showed a second gap in that assumption: the first snapshot of a network releases the log before itself, since genesis is no snapshot.

**Fix.** If the download has made no progress for 10 s, or for 8 round trips if that is longer, the archiver's poll makes the validator return to its own state and fetch the rounds from there, as a restart would.
A peer below the first snapshot now counts as lagging.

The first fix had two gaps, which a review found. Its timeout doubled from 5 s, so after three stalls it outlasted the 30 s of the restore's step 1. It also applied only while `has_quorum` was 0,
which an idle validator never reports if its lost peers are connected.

**Cost.** While an archiver runs, a download starts again after each such stall, and keeps only the chunks that it has stored. See also [slow links](slow-download-was-abandoned.md).

**Tests.** `certified_block_is_stored_although_one_of_two_survivors_has_started_a_state_sync`, `certified_block_is_stored_although_the_download_of_a_survivor_has_stalled_many_times`.
