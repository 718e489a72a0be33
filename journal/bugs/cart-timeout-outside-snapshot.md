# A cart's timeout during a move halted or forked restarted validators

**Found by** a tester of the core, a model.

**Symptom.** A cart timed out while its buyer's bucket was sending its backlog, in a commit with a snapshot. A validator that restarted from that snapshot computed another next block and halted.
If all of them lost power, they certified that other block, and a proof that a client held was no longer in the chain.

**Cause.** A commit sends as much more of a backlog as it has added to it. That count was not stored, since it was meant to be 0 between commits. Timeouts run after the backlog is sent, and so left it above 0.

**Fix.** Protocol 6 clears the count at the end of every commit. Protocol 5 must replay as released, and a new replicated row would change the roots of its checkpoints.
So a validator keeps the count in a local row beside the snapshot, and does not attest to a checkpoint that needs it.
The count is used only while the backlog is being sent.
The executor's other unstored fields were read again: each is emptied or overwritten in every commit, or is loaded from a row of its own.

**Cost.** Under protocol 5, such a checkpoint stays uncertified, and logs grow until the next one.
Two cases still halt one validator under protocol 5. A tester showed the first: a new member starts from its handover's snapshot even without an attestation. The second is a sync from a checkpoint whose very next commit starts sending the backlog.
A snapshot that release 0.2.0 wrote has no such row, so upgrade while no move is in progress.

**Test.** `cart_timeout_during_the_catch_up_is_reproduced_from_a_snapshot`
