# A repeated restore gave different ids if it had kept an uncertified block

**Found by** the tester of the operator's tools.

**Symptom.** One host had started before the others were restored. The documented remedy, a restore on all hosts, gave different ids at equal heights, and a further run failed on three of four.

**Cause.** A host that skipped the started generation listed `uncertified_blocks` in both restores. One whose `genesis.json` had that generation listed them in the first only.

**Fix.** Every host lists them in the first only.

**Test.** `hosts_agree_whether_or_not_their_genesis_has_the_skipped_generation`.
