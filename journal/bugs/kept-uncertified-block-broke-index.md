# An index that ended at a kept block answered `broken_chain`

**Found** by the tester of the operator's tools. After a restore that discarded nothing, every query got a final `broken_chain` until that shard's next block was indexed.

**Cause.** The restore had kept the newest indexed block without a certificate, so genesis listed its hash. `Progress::load` rebuilt the header from four stored fields, and its hash differed.

**Fix.** It compares the stored hash of the block. No other caller of `is_discarded` builds a header.

**Cost.** None.

**Test.** `newest_indexed_block_is_valid_if_a_restore_has_kept_it_without_a_certificate`.
