# A gap that ended at a restore's cut caused a false `broken_chain`

**Found** by the tester of the finance fixes, as a lead. It repeats on generated logs; the tester's script for a real network does not show it.

**Cause.** Between a gap and its next block, the progress has the gap's last height with that block's epoch. After a restore, that pair looked like a discarded block.

**Fix.** The end of a gap counts as discarded only if the next height does too.

**Cost.** None.

**Test.** `gap_that_ends_at_the_cut_of_a_restore_is_no_broken_chain`.
