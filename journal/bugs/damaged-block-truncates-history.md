# One damaged block deleted the later ones

Found by the tester of consensus and durability.

**Symptom.** After one flipped bit in a stored block, a restart silently deleted the 240 blocks after it.

**Cause.** Recovery took the first invalid record of the last segment for a torn tail. In other segments, a damaged record header hid all later
blocks, and a damaged height entered the index. A damaged header of the last segment set the whole directory aside, in place of an earlier such copy.

**Fix.** Recovery and indexing continue at the next valid record. A tail is truncated only above the position that the last flush saved, and only if
no later record proves it durable. A segment header is rebuilt from an earlier one, and every copy that is set aside has its own name.

**Cost.** One small file per flush. A start reads the whole first block of each segment, instead of 16 bytes.

**Test.** `archive::damage_anywhere_in_a_segment_costs_at_most_one_block` and `archive::every_unreadable_archive_is_kept` in `mojave-storage`.
