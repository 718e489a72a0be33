# The manual understated the cost of S3 requests

**Found by** a tester, a model, who counted 0.6 listings per second from a committee of 4, and extrapolated $470 a month for 16 shards. The manual said $97.

**Counts.** These are validators' listings per shard and minute, on 2 shards of 4 at light load against a mock store, over 2 to 5 minutes each.

| `--deletion-delay-s` | Before the fix | `0979c1c` |
|---|---|---|
| 3,600, before any second read; from idle to 15 requests/s per shard, also with 0.3 s per store request | 0 | 0 |
| 310 | 0.8 | |
| 60 | 4 | |
| 5 | 32 | 30 |

So the tester's figure repeats with a delay of 5 s, on the older commit too. We do not know the tester's settings, and found no rise between the commits.

**Causes.** The manual did not say that a short delay costs a listing per segment. Its figure also omitted the inputs, the header trees and scrubbing: with the default delay the total was $170.
Of that, 3 listings per shard and minute were needless: for each header tree, the archiver listed the segments that it had just written.

**Fix.** A writer adds its segment's name to its cached listing. The archiver's listings of segments fell from 6.5 to 3.0 per shard and minute, which are the scrub's, and the total to $158. The manual has that figure, and the cost of a short delay.
The cache only suggests names, and the scrub bypasses it, so a loss is detected as before.

The validators' listings stay. Taking the name from the announcement would let them delete a block that no reader can find, and batching second reads would detect a loss later than the delay says.

**Test.** `writer_reads_its_new_segments_without_a_listing_and_notices_their_loss` in `crates/archive/src/tests/store.rs`.
