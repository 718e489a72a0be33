# A repeated plan needed a consent that the first had not

**Found by** a tester of the operator's tools, a model, on real processes.

**Symptom.** Shard 1 had lost its disks, so shard 0 lost the blocks that depend on it. The first plan failed on one host. In the second, that host found no cause for the same cut.

**Cause.** A repeated plan keeps the restore of its first attempt. The host undid only the last one, so it looked for the next commit in a generation that had never run.

**Fix.** It undoes the restores down to the generation of its own last block. Undoing all with the same cut would let a signer discard a whole generation, for the cause of the restore before it.

**Test.** `tests/bugs/scripts/repeated_plan_loses_verified_cause.py`.
