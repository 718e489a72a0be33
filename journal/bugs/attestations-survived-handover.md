# Attestations of replaced members counted after a handover

**Found by** a [review of protocol 5](../decisions/review-of-protocol-5.md).

**Symptom.** Member 3 attested to a forged root of a staged bucket and was replaced. One faulty member of the next committee then completed f+1, and the block certified that root.
The same pair could abort a move. The copy of a member that had left also completed the quorums of `Ready` and of a seal, so fewer validators held the data than the rules promise.

**Cause.** Tallies store indexes, and a handover gives an index to another key.

**Fix.** The last block removes the replaced indexes from the tallies of exports, lost exports, staged copies and seals, and drops their reports of demand and of versions. A staged copy that is left without a quorum waits for one again.
A restore uses the same function with all members. Clearing every tally would have been as safe, but the members that stay would have had to attest again.

**Not changed.** A download counts f+1 equal replies by index too, in memory. A validator that has not yet passed a handover also still trusts f+1 members of the former committee for a snapshot, and must: the leaving member may be one of the few that have the last block.
So the former committee must keep at most f faults until every member that stays has passed the handover, and a replaced index counts as one of the f faults while a download spans it.

A [later fix](lagging-member-trusted-retired-keys.md) narrows that.

**Tests.** Four in `crates/execution/tests/execution/handovers.rs`, whose names contain `former_member`.
