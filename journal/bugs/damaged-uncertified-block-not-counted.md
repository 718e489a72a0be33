# A restore discarded uncertified blocks without consent

**Found by** the tester of deployment.

**Symptom.** Two settled payments were in the archive only as blocks without a certificate, and the first object was damaged. A host without data directories restored without both, and named no discarded block.

**Cause.** The count ended with the verified chain, which ends before a damaged or missing object. The chain could also continue with a rolled-back block that the damaged one had replaced.

**Fix.** The report counts every uncertified block above that chain, unless its parent shows that it was rolled back, and lists the requests of the readable ones. A damaged block still replaces the earlier ones of its height.

**Cost.** A few listings per shard. A damaged object of a rolled-back branch needs `--max-discarded-blocks` too, since its parent is unknown.

**Tests.** `damaged_uncertified_block_is_not_discarded_without_consent` and `damaged_or_missing_block_ends_the_chain_and_leaves_its_branch_unlinked`.
