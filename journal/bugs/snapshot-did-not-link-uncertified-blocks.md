# A restore discarded intact uncertified blocks that followed its snapshot

**Found by** the tester of the fixes to the operator's tools.

**Symptom.** The segment with a snapshot's last block was lost. The restore asked to discard the four settled transfers after it, and called the first of their blocks missing.

**Cause.** The chain of uncertified blocks started only from the last segment.

**Fix.** If that segment is lost, it starts from the header of the snapshot that the restore has loaded.

**Cost.** None.

**Test.** `chain_continues_a_snapshot_whose_last_segment_is_lost`.
