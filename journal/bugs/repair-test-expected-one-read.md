# A test of repairs expected all blocks in one read

**Found by** a run of the CI, and repeated in 2 of 40 runs.

**Symptom.** `missing_and_damaged_segments_are_stored_again_although_no_backlog_names_them` timed out, although every block was stored again.

**Cause.** The scrubber starts at a random height. If that is inside the damaged segment, two segments replace it, and one read ends after the first.

**Fix.** The test reads on until a block is missing, as the archive's readers do. The product is unchanged.
