# Backlogs of channels and moves

## Problem

Both grow while another shard is slow or down, and both decide what a header contains. They must therefore be
replicated, bounded in memory, and cheap per block. The choices below come from sizing on paper and are covered by
tests; the rejected options were not built or timed.

## Channels

A bundle proves old segments with the digests of all later ones. At 18 blocks per second, an outage of 10 minutes makes
10,800 segments and 345 KB of digests, which with 256 KiB of segments no longer fits in a batch. The channel could then
never recover. A limit on backlog bytes does not prevent this: segments can be 100 bytes, and returns and fees cannot be
refused.

| Option | Verdict |
|---|---|
| A Merkle accumulator in place of the chain | Logarithmic proofs, but more hashing and a larger proof in every ordinary bundle |
| Keep old certificates | A validator that has synced its state does not have them |
| Let at most 1,024 unacknowledged segments into the chain; later ones wait as rows | Chosen. It also bounds the receiver's window and the chain's metadata. |

## Moves

The first design kept a set of dirty keys. Sending it needs one random read per key, 5 to 11 µs each on the protocol
thread. A copy of 40 s at 6,000 requests per second dirties up to 700,000 keys.

The backlog holds the newest *values* instead, in a partition of its own. Sending it is a sequential scan, and deleting
it is one range deletion. A row that changes during the scan is sent at once if it is behind the cursor and replaces its
backlog row otherwise, so an old value never follows a new one. Each commit sends what it added plus a fixed part, so the
scan ends under any traffic.

The store prunes expired records at times that differ between validators, so the scan
[skips them](../bugs/stalled-move-backlog.md) by ledger time.

`CaughtUp` waits for the acknowledgement of a backlog that took several blocks, or the handoff would queue behind it and
lengthen the unavailability. A backlog that fits in one block skips that round trip, which keeps small moves short.

A snapshot at every activation and deletion would follow each plan with a burst of flushes. They are coalesced into one
at most 5 s later; only `Prepare` takes one at once.
