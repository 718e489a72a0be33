# Overlapping and pacing a move

## Problem

A 3 GB bucket took 58 s over links of 1 Gbit/s. The manifest alone took 15 to 45 s before the first byte, and other wallets' p99 rose
fivefold, because the limits were per peer and chunks of 4 MiB filled the link's queue.

## Overlap

| Option | Verdict |
|---|---|
| Attest to each part of the manifest in the ledger | A commit and a hop for each part, and a protocol change |
| Announce the copy outside the ledger | A late announcement could overwrite a partition that is already live. |
| **Attest when the flush starts, and let each destination confirm the entries** | The messages in the ledger stay as they are, so a move of release 0.1.0 continues. Snapshots work the same way. |

The price is that a download needs f+1 holders for its manifest where one sufficed, and f+1 connections. Both committees keep that
many: a move is aborted once f+1 sources have lost it, and `Ready` needs 2f+1 copies.

## Pacing

The delay of the chunks themselves is no signal, since a lost packet delays all later ones on its connection. Probes on the lane of
votes measure what consensus sees. They go to the own committee, where a third of the peers cannot move a quantile.

Simulated time, links of 120 MB/s, a 50 ms round trip, chunks delayed as by 0.5% loss, and nearly free disk work. One run each:

| Download | Jitter from first differences, steps of 10% | **Second differences, steps of 6%, backups above 8 MiB** |
|---|---|---|
| 1.1 GB, n = 4 | 109 MB/s; queue p50 1.5 ms, p90 9 | 109 MB/s; 1.5, 8 |
| 0.8 GB, n = 10, two corrupt sources (at most 96 MB/s) | 79 MB/s; 1.9, 20 | 83 MB/s; 1.4, 9 |
| 100 buckets of 2 MB, n = 10 | First after 0.4 s, last after 3.5; 1.2, 57 | 0.4 and 2.1 s; 8, 13 |

Wrong guesses:

- Probing only after 8 MiB took a full queue for the base round trip, and kept 385 ms of it on a 12 MB/s link. One round of probes now
  precedes the first chunk.
- A growing queue has large first differences, so it passed for jitter.
- On a machine whose CPUs others saturated, a move ran at about the minimum rate. Below 30 MB/s only the lowest sample now counts. In the
  next run there the rate stayed near 50 MB/s, and the starved ingestion was the limit.
- We believed that a third of the peers cannot move the fourth of nine samples. But a faulty peer dates its replies as it likes, so they count at once, while
  honest samples follow an adjustment by a round trip with the queue. In a model with a link of 15 MB/s and no download window, f such peers raised the rate without limit:
  85 s of queue after 8 s. The (f+1)-th lowest *peer* now decides, and the lowest sample only while that is below 50 ms. The same peers then reach about 300 ms.

## Measurements

`large-bucket.toml` with 2 shards of 4, 6,000 requests/s, no faults and an emulated 1 Gbit/s, on one machine of 8 vCPUs, of which the
move kept 6 to 7 busy. One run each, in a build without LTO:

| Version | Move, s | Unavailable, ms | Other wallets' p99 per 10 s, ms |
|---|---|---|---|
| An ingestion takes all of a buffer of 64 MiB | 36.5 | 208 | At most 736 |
| **It takes 16 of 96 MiB** | 36.0 | 154 | 504 before; 621, 556, 557; 817 with the catch-up |

We expected more of that change. The copy takes about 34 s, against 25 s for the link alone. The worst window has the catch-up, whose rows
travel on the channel and are not paced.

**Small buckets gained nothing on one machine.** With 4 shards of 4 at 12,000 requests/s on 8 vCPUs, the planner's 74 to 79 buckets of 1.3 MB
took 5.6, 5.1 and 5.3 s, with a worst p99 of 1,285, 1,241 and 1,157 ms. Release 0.1.0 took 5.1 s for 80, at 992 ms, in one run; it also differs in
its build and in other code. In a trace the pacer stayed near 100 MB/s and was not the limit. The scan took 1.7 s, and an ingestion of 2.5 MB
took 100 to 400 ms, which points to the shared CPUs.

On 30 machines with real links of 1 Gbit/s, pacing kept other wallets within 1.26x during the copy, but the move took 53 s. Three destinations finished 6 to 18 s after
the other seven, and were not executing meanwhile. A grace period proportional to the time of the copy would avoid that stall, at the price of a longer move. It was not built.

## The start of a transfer

The rate began at 100 MB/s, and fell only when replies to probes arrived. On 40 machines whose links carry about 40 MB/s, a plan of 109 aged
buckets stopped all commits on the source's machines for 10 to 24 s, and the network did not recover. The on-sale at 300,000 requests/s failed in the same way.
Each transfer now starts at 12 MB/s and gains 30% per adjustment until its first decrease. Overdue replies halve the rate.
With that, the on-sale at 300,000/s ran to its end, but a plan of 52 buckets still gave one window a p99 of 9.3 s.

## The rules in release 0.2.0

A download first hashes its own rows in each chunk's key range, and requests only the chunks that differ. That is also how it resumes
after a restart. It verifies every chunk, never asks a corrupt source again, and avoids a silent one for up to 16 s. A request times out
after 500 ms plus three times the median reply time of the (f+1)-th fastest source, and a reply counts however late it is. Consecutive chunks become tables of 16 MiB.

Sources and destinations work on moves in the order of their ids, so the first move of a plan finishes first.

One rate limits all chunks that a validator sends, and all that it requests. Each transfer starts at 12 MB/s, and the rate stays between 4 and 500 MB/s.
During a transfer the validator probes its committee 100 times per second on the lane of votes. It lowers the rate when the round trips
exceed their minimum and jitter by 4 ms or the replies are overdue, and otherwise raises it. That delay includes the queues that other processes on the machine
cause, on the link and on the CPU.

Source validators attest that they export the bucket as soon as their flush starts, and [the move](../../docs/moves.md) names the first f+1 to the
destination. Its validators ask those for the manifest and the chunks. They also ask the other sources for chunks if they have
over 8 MiB to download, and for the manifest if an exporter fails, disagrees, or falls 2 s behind a scan rate of 20 MB/s. They ingest the chunks into
the move's own partition of the live store, keep a checkpoint of it, and attest.

From protocol 3 the source sends the first 8 MiB of a bucket only once. For each chunk, a hash ranks the destination's eligible validators. The first fetches it and
**relays** it to the others, whose requests wait there for up to 250 ms. The next in rank takes over at once if a relay times out or sends a corrupt chunk, and otherwise
after 2 s. A refusal by a busy source restarts those 2 s, and brings in the other sources.

Buckets of up to 4 MiB wait up to 100 ms for each other and share one table. Their checkpoint is a link to that table alone.

A validator that lacks the bucket when its shard reports `Ready` keeps voting but stops executing. It downloads that bucket before any
other, also from any one member of its own committee. If its sources refuse for 5 s, it syncs past the move. That wait doubles each time, unless 2f members refuse, which shows that the bucket is deleted. A shard whose quorum needs this validator certifies nothing meanwhile.
