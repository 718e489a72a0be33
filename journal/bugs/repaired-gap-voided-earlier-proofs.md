# A gap that was repaired late voided all earlier proofs

**Found by** a tester of the operator's tools, a model, on real processes. It followed from the fix of [proofs before a gap](proof-before-a-gap-verified.md).

**Symptom.** The store lost its objects, and the operator copied them back 11 minutes later. After a lossless restore, 11 of 21 proofs failed for good, and the plan had said nothing.

**Cause.** After 10 minutes at a gap, the archiver starts a new tree of headers behind it. Nothing went back, and readers preferred the tree with the latest start.

**Fix.** Every 5 minutes the archiver checks whether the block before its tree has returned. It then extends the earlier tree, and continues with that once it has caught up. A permanent loss on the way leaves the current tree in use.
The plan does the same, which also covers the gaps that it has just filled from survivors. Plan and rehearsal print the first block whose proofs still verify.

**Cost.** Until the archiver has caught up, a plan reads every segment since the gap. After such a restore, paths wait for the archiver.

**Test.** `gap_that_is_repaired_late_voids_no_earlier_path`.
