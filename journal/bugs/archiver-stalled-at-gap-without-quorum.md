# Without a quorum, the archiver never passed a gap

**Found by** the tester of deployments.

**Symptom.** The store had lost segments that a snapshot covered. In step 1 of a restore, the archiver stored no block of the two survivors, logged no error and stayed ready. The restore would have discarded 100 settled transfers.

**Cause.** The client reports a missing block only after 2f+1 replies, and the follower took the silence for an idle shard.

**Fix.** It is also a gap if no block arrives for 10 s while f+1 validators report that their unarchived blocks start later. The report of fewer does not count, since faulty validators could then have repairs run ahead of the follower.

The tester's script then still lost a block that followed the snapshot, since validators had confirmed it and did not report it. So the follower now continues with the last block of a snapshot that covers the gap,
for which one survivor suffices.

**Cost.** If no validator sends a lost block for 10 s, the follower leaves it to repairs, although a stopped validator may have it.

**Tests.** `blocks_of_f_plus_1_survivors_are_stored_after_a_gap`, `confirmed_blocks_after_the_snapshot_are_stored_again_after_a_gap`.
