# A validator forgot its own vote after a restart during a state sync

**Found by** the tester of consensus and durability, by reading.

**Symptom.** Shown in the consensus tests only. A validator restarts from its old state while its log has the newest rounds. It votes there, chooses a snapshot
again, and then signs a second ballot for the same vertex. By the code, it could instead have abstained from that vertex, which the commit rule forbids after a vote.

**Cause.** The log's index ignored all votes and certificates over 129 rounds above the complete round, and a jump rebuilds the DAG from that index.

**Fix.** The limit applies only to peers' ballots, which can name any round.

**Cost.** None.

**Test.** `vote_between_a_restart_and_the_repeated_state_sync_is_remembered`.
