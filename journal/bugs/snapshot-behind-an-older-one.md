# A new snapshot could be behind an older one

**Found by** a review of [unusable snapshots](unusable-snapshot-hid-lost-blocks.md).

**Symptom.** The store had lost a shard's newest segments, and the snapshot that covered them was damaged or had another signer. `mojave archive snapshot` succeeded with a state from before those blocks.

**Cause.** It expected only the blocks that a segment named.

**Fix.** It also expects the heights in the manifests, as a restore does, and names the missing block.

**Cost.** It reads the manifests since the oldest block of its start. After a false manifest by an archiver's credential, it fails until that is deleted.

**Test.** `snapshot_fails_if_it_would_be_behind_an_unusable_one`.
