# A host that had missed a restore refused the next one

**Found by** a tester of the operator's tools, a model, on real processes.

**Symptom.** Both restores were lossless, but the host reported that the plan discards its blocks.

**Cause.** It counted no certificate of a generation that it did not know, so it took the cut for block 0.

**Fix.** Such a certificate shows the cut that has ended the host's own generation, and the host compares its blocks with that. The signer can no longer [invent its committee](host-trusted-uncertified-commits.md).
Taking the later generation's height would be wrong: a drill with production's keys has real certificates too.

**Test.** `tests/bugs/scripts/host_refuses_restore_after_missed_one.py`.
