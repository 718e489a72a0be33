# Moves stopped the backup of all shards

A tester of the limits, a model, moved 256 small buckets at a round trip of 50 ms, and deleted every disk 20 s later. The restore lost the last 21 s. After the move of a 3 GB bucket it lost over 124 s.

The archiver copied one bucket at a time, from one validator, in windows of 2 MB that each waited for their writes, on the thread that also downloads checkpoints.
A holder that fell silent cost 30 s, and the next one started at chunk 0.

Buckets now have their own thread, which copies up to 64 at once. Up to 48 chunks are requested at once, each from the member with the fewest unanswered requests, and from another one too after 250 ms.
A download gives up only once 2f+1 members have replied without a part. Checkpoints use the same download.
A large bucket is [copied while it is staged](../decisions/archiving-buckets-while-staged.md).

The tests are in `crates/archive/tests/archiver/rows.rs`. The case of 256 buckets lost 21.1 s before, and 1.9 s after, in one run each.
