# A member that joined a committee during a state sync executed its commits twice

**Found by** seed 2138 of the simulator's handover test, once unrelated changes had shifted its timing: "honest validators of shard 0 signed two headers at height 241". The code is that of 0.2.0.
It has not been reproduced with real processes.

**How it happens.** A member with an empty disk ran the consensus of term 11, and chose a snapshot from the middle of term 12. The snapshot's position was not for that consensus, and was dropped. During the
download the member learned of term 13, and so joined term 12, from its first commit. Once the snapshot was installed, it executed that term's commits again on top of it, and signed a wrong block.
One such member counts as a faulty one. It takes a state sync beside two handovers of one shard.

**Fix.** The validator keeps the chosen snapshot's position, and gives it to the consensus of that term, whichever of the two comes first. Waiting with the next term until the download ends would also be safe,
but the download may need that term's members as peers.

**Test.** `handovers::member_that_joins_a_committee_during_a_state_sync_executes_no_commit_twice` in the simulator. Without the fix, 10 of its first 12 seeds had two headers at one height.
Its first versions passed without the fix, because the member chose the last block of the first committee. The second committee must have a checkpoint of its own.
