# Copying buckets and snapshots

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

## Not tried

- Lowering the rate while ingestion is slow. It should protect the latency, and would lengthen the move.
- A parallel scan. The bucket is 46M rows of 63 bytes, and RocksDB's iterator takes 0.12 to 0.2 us for each.
- A larger window for the catch-up, which grows with the time that the copy took.
