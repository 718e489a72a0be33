# A snapshot between two hosts' restores gave them different ids

**Found by** a review of [uncertified blocks after a snapshot](snapshot-did-not-link-uncertified-blocks.md).

**Symptom.** The segment before the uncertified blocks was lost. One host was restored, and a snapshot was then stored with its `genesis.json`. The next host listed fewer `uncertified_blocks`, so its restore id
differed, and nothing authenticated the omitted blocks.

**Cause.** That snapshot contains the uncertified blocks, and their chain started after it.

**Fix.** The chain also has the stored uncertified ancestors of the snapshot's last block.

**Cost.** One listing per such block, only if that segment is lost.

**Test.** `chain_is_the_same_from_a_snapshot_that_contains_its_blocks`.
