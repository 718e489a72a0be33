# A restore discarded the blocks of an unusable snapshot without consent

**Found by** a review of how the archiver passes a gap.

**Symptom.** The store had lost its newest segments, which a snapshot covered. That snapshot was damaged, or `--snapshot-signer` was omitted. A host without data directories restored an older state, and named no discarded block.

**Cause.** Only segments and data directories counted as evidence of a block.

**Fix.** The heights in the newest manifest of any signer count too.

**Cost.** Every restore reads that manifest. An archiver's credential can sign a false one, after which a restore needs `--max-discarded-blocks`.

**Test.** `blocks_that_only_an_unusable_snapshot_has_are_not_discarded_without_consent`.
