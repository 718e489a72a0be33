# Copying buckets and snapshots

This is the design of release 0.1.0. [bulk-pacing.md](bulk-pacing.md) and [state-sync.md](state-sync.md) replace its manifests, resumption and limits.

## Problem

A 3 GB bucket must reach ten validators within 60 s despite corrupt sources and a crash, a plan can move 100 small buckets at once, and
a wiped validator must rejoin within 30 s.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| What is a chunk? | Rows in a logical encoding | Table files need no scan, but differ between validators, so f+1 could not vouch for them. |
| When is a manifest computed? | On demand, a chunk per job | At every flush, each validator would scan its whole state for a rare event. |
| How does a download resume? | By looking up each chunk's first key, since ingestion is atomic | A progress file needs another sync per chunk and can disagree with the store. |
| How do 100 buckets avoid 800 syncs? | One ingestion job at a time takes all that has arrived, with one table for the small ones and one checkpoint. | A job and a checkpoint per bucket |
| Where are chunks hashed? | On the protocol thread: 0.6 ms per 4 MiB at the measured BLAKE3 rate | A job, which needs a further state per chunk |
| What does a timeout do? | It only adds a request; a late reply still counts. | Cancelling, which never finishes if the timer is shorter than the transfer |
| When is staged data garbage? | When it has no task, no copy, and is not live in the last flush | "When its task ends" is wrong: tasks end before the flush that makes the bucket live, and a replay starts before the task exists. |

The last rule needs the executed height with each task list. The same height keeps a state sync from installing a snapshot that
execution has passed in the meantime.

## Measurements

All are from one machine of 32 cores that other work kept at load 25 to 70, so they are upper bounds, and none is a clean comparison.

A wiped validator of a shard with 2M wallets, at 15,000 transfers/s and a 50 ms round trip, recovered in 5.4 s: 1.1 s for the manifests
and 2.1 s to download and install 182 MB.

`large-bucket.toml`, with two corrupt sources and a killed destination validator; the last two runs were shortened to 80 s:

| Run | Other disk traffic | Scan, s | Download, s | Catch-up, s | Move, s | Unavailable, ms | Peak RSS, MiB | Worst p99 of unmoved wallets, ms |
|---|---|---|---|---|---|---|---|---|
| 1 | Light | | | | 67.6 | 198 | 477 | 3,141 |
| 2 | Three store benchmarks | about 17 | 43 | about 15 | 75.6 | 259 | 466 | 2,810 |
| 3 | About 300 MB/s | about 14 | 38 | about 7 | 59.3 | 320 | 518 | 4,495 |

The p99 of all requests before the move was about 800 ms in runs 1 and 3, so **the target of 1.5 times that is missed**. The expectation
was that ten downloads at 100 MB/s would fit a disk that had written 2 GB at 1.3 GB/s. It sustains less: in runs 1 and 3 its write rate
fell to 350 to 650 MB/s for about 10 s once some 20 GB were written, and commits paused for up to 2 s. At 650 MB/s the ten copies, 30 GB,
take 46 s, which leaves too little of the 60 s for the other two steps. A disk per validator would not have this conflict.

## Small buckets

The moves of an on-sale were its worst latency windows. To measure one plan, `mojave plan spread` moved 30 buckets of 450 kB from one
shard to 15 others, on 16 shards of 10 validators with 30M wallets at 30,000 requests/s, on one 32-vCPU machine. The figures are sums over
the 160 bulk threads for 6 s or the length of the plan.

| Version | Runs | Bulk CPU, s | Written, MB | New TCP connections | Slowest move, s |
|---|---|---|---|---|---|
| Before | 3 | 10.3, 8.9, 11.3 | 160 to 163 | 573 to 595 | 3.1, 3.4, not recorded |
| The changes below, with the copy in a file of its own | 2 | 5.2, 5.3 | 288 to 290 | 600, 437 | Not recorded, 4.1 |
| The copy as a link to the table | 1 | 4.2 | 155 | 173 | 2.8 |

In the second row the whole network was slower, and the first plan took 12 s; we did not find the cause. The last row also has newer
consensus code and a heap that is prefaulted later. The changes were measured together, so their shares come from the profiles:

| Cost before | CPU, s | Change | After, s |
|---|---|---|---|
| Zeroing huge pages, nearly all when the destinations preload the bucket | 5.5 | The preload collects rows in allocations of 8 KiB. Its doubling vectors had touched a fresh page in each size class. | 0.3 |
| Syncs, and creating files and links | 3.0 | Small buckets wait 100 ms to share an ingestion, and their checkpoint is a link to that one table | 0.2 |
| Scanning and writing rows | 3.0 | None | 2.5 |

A validator now asks the source with its own index first, which needs one connection instead of about four.

We expected the source's forced flush to matter. It does not: it is one of
about seven that the network does in 6 s anyway. A cache of scanned chunks would save one scan, an estimated 0.6 s, but touch 140 MB of fresh memory,
about 0.5 s here, so it was not built. The duration of a small move is its seven channel hops and two attestations, which did not change.

Afterwards `large-bucket.toml`, shortened to 75 s, moved 3 GB in 66.7 and 54.0 s, unavailable for 243 and 221 ms. The first run misses the
60 s, and its phases were not recorded. The second downloaded at the rate limit for 20 s, until the shared disk fell from 1,180 to 410 to
780 MB/s. The earlier version was not run beside them. [disk-contention.md](disk-contention.md) continues from there.

## Not tried

- A parallel scan. The bucket is 46M rows of 63 bytes, and RocksDB's iterator takes 0.12 to 0.2 us for each.
- A larger window for the catch-up, which grows with the time that the copy took.
