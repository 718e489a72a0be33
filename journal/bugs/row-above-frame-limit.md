# A row above the frame limit stopped state sync

**Found by** a tester of limits, a model.

**Symptom.** After a checkpoint with about 92,000 undecided carts, peers dropped every reply for one chunk as oversized. A validator could not sync, and one more fault stopped the shard.

**Cause.** All cart timeouts were one row, a chunk never splits a row, and a chunk was one frame. The waits of an order rate and the channels' state were such rows too.

**Fix.** From protocol 6, a snapshot stores every value outside buckets that grows with the load in parts of 1 MiB. The execution tests assert that bound for each row that they write.
Under any protocol, a chunk above the frame limit is requested in parts, so an existing checkpoint syncs once the downloader and a peer are upgraded.

| Option | Verdict |
|---|---|
| One row per timeout | It fixes one value of three, and writes two rows per cart, although most carts end between two snapshots |
| A limit on undecided carts | A stopped shard would then block the carts of healthy ones |
| Larger frames | It moves the threshold, and lets a faulty peer use more memory |
| A source that sends all parts for one request | Each timeout would repeat the whole chunk |

**Cost.** A source reads an oversized chunk again for each part.

A checkpoint of protocol 5 with a row above 64 MiB, which is about 370,000 carts, at first could not be archived. The archiver now requests such a chunk in the same parts, all from one member at a time, and up to 1 GiB.
A restore still reads that chunk only from the archive, and not from a survivor.

**Tests.** `crates/execution/tests/execution/row_sizes.rs`, `checkpoint_with_a_row_above_the_frame_limit_is_downloaded`, `chunk_above_the_reply_limit_is_archived_while_one_member_withholds_it`
