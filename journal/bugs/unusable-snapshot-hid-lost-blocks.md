# A restore discarded the blocks of an unusable snapshot without consent

**Found by** a review of how the archiver passes a gap, and by the tester of that fix.

**Symptom.** The store had lost its newest segments, which a snapshot covered. That snapshot was damaged, or `--snapshot-signer` was omitted. A host without data directories restored an older state, and named no discarded block.

**Cause.** Only segments and data directories counted as evidence of a block.

**Fix.** Each shard's greatest height in the manifests of any signer counts too, since the newest snapshot can be behind an older one on a shard.
A damaged manifest counts as one block of each shard whose last recovered block is older.
So does a missing one, if the time in its directory's name is after the last recovered blocks of all shards. Any other cannot be told from an interrupted snapshot.

**Cost.** Every restore reads the manifests since the oldest of its last blocks. With a damaged one, it also needs consent for a shard that was only idle. An archiver's credential can sign a false one, after which a restore needs `--max-discarded-blocks`.

**Tests.** `snapshot_without_a_manifest_needs_consent_only_if_its_blocks_are_lost`, `headers_of_older_snapshots_are_listed`, `blocks_of_a_damaged_manifest_are_not_discarded_without_consent`, `blocks_that_only_an_unusable_snapshot_has_are_not_discarded_without_consent`.
