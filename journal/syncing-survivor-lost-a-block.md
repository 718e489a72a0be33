# A restore lost a settled transfer if a survivor had started a state sync

**Found by** the tester of the operator's tools.

**Symptom.** A validator was cut off for 11 s during its catch-up, and then chose a snapshot. Two of the other three lost their disks before the download ended, just after a transfer had settled.
That survivor never executed again. The restore exited with 0, reported no discarded block, and lacked the transfer.

**Cause.** The signer logs no prepared certificate while all peers can catch up from its log. But a chosen snapshot blocks execution, its download needs f+1 sources, and only a refusal ended it.
The test showed a second gap in that assumption: the first snapshot of a network releases the log before itself, since genesis is no snapshot.

**Fix.** If the committee has no quorum and the download has made no progress for 5 s, the archiver's poll makes the validator return to its own state and fetch the rounds from there, as a restart would.
That timeout doubles each time. A peer below the first snapshot now counts as lagging.

**Cost.** A download can start again after an outage of the quorum. The block of a network's first snapshot is signed in two phases.

**Test.** `certified_block_is_stored_although_one_of_two_survivors_has_started_a_state_sync`.
