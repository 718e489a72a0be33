# How the log syncs

## Problem

Every vote waits for a sync. On one machine, 160 validators each sync 40 to 60 times per second on one disk, so the latency of a sync
is in every round and its CPU time is a fixed cost.

## Options

A C program ran 150 write-and-sync cycles per thread, one per 20 ms, once per option. The disk was a virtio device with a write-back
cache and no FUA, and ext4 was mounted **without a journal**, with `discard`. Latency is p50 / p99 in ms; CPU is microseconds per sync.

| File | Write | 160 writers, 20 KiB | CPU | 10 writers, 1 MiB | CPU |
|---|---|---|---|---|---|
| Grows with each append | buffered, `fdatasync` | 1.12 / 3.2 | 250 | 1.97 / 4.8 | 788 |
| `fallocate` | buffered, `fdatasync` | 0.79 / 3.0 | 202 | 1.55 / 5.4 | 656 |
| **Already written** | **buffered, `fdatasync`** | **0.61 / 2.0** | **161** | **1.02 / 3.4** | **477** |
| Grows with each append | `O_DIRECT`, `fdatasync` | 0.92 / 3.1 | 192 | 3.47 / 10.6 | 424 |
| `fallocate` | `O_DIRECT`, `fdatasync` | 0.71 / 1.8 | 161 | 4.63 / 11.2 | 465 |
| Already written | `O_DIRECT`, `fdatasync` | 0.59 / 1.2 | 153 | 1.06 / 5.9 | 346 |
| Already written | `O_DIRECT` and `O_DSYNC` | 0.54 / 1.7 | 141 | 1.08 / 6.1 | 299 |

Overwriting is the gain: about half the latency and a third less CPU. A file system with a journal was not measured.

`O_DIRECT` saves another 20 us per small sync, 0.16 cores for 160 validators, and 0.18 us per KiB. It was rejected because consensus
reads batches back on the protocol thread, for peers and for commits that waited, and each of those reads would go to the device.

There are two ways to have written blocks, and the log uses both:

- Released segments are renamed and reused, at no cost in bandwidth. There are none until two snapshots have passed.
- An append of up to 64 KiB that grows the file adds 256 KiB of zeros. Large appends do not, because zeros would double their bytes.
  Prewriting whole segments would have needed another thread, and 8 MiB per idle validator.

## Interference matters more than any of this

With 160 small writers, five threads each wrote, synced and deleted a 64 MiB file once per second:

| Background writes | Log p50 / p99, ms |
|---|---|
| None | 0.59 / 1.2 |
| Buffered, one sync at the end | 3.6 / 112 |
| Buffered, `sync_file_range` per MiB | 5.5 / 127 |
| `O_DIRECT` | 3.8 / 37 |

The guess was that early writeback would smooth the burst. It did not: it submits the same bytes just as fast. What bounds the wait is
the amount in the device's queue. Ten writers of 4 MiB files, each synced before the next, left the log's p50 at 1.4 ms at 300 MB/s,
2 ms at 650 MB/s and 3.4 ms at 970 MB/s, and syncing every 512 KiB changed nothing beyond the noise (the p99 varied from 8 to 117 ms,
and was 75 ms without them, on a machine at load 80). So bulk data moves in 4 MiB tables under a rate limit. Flushes are not paced.

## Torn tail or damage

"A valid record after an invalid one means damage" is wrong, because the pages of one unsynced write can reach the disk in any order.
It would turn a power failure of all validators into a loss of all disks. A second sync for a commit marker would double the latency.
Instead each record stores its distance from the durable end, and only a record written after the invalid one was durable proves damage.

The header checksum covers the position, which invalidates the old contents of a reused segment, and a random salt, so that a peer
cannot put a forged proof of damage into a batch.

## After a failed sync

Linux reports a failed write-back once, marks the pages clean and keeps them cached. A restart without a reboot therefore read
records that the disk lacked, and its own sync had nothing to write. Recovery now rewrites the records after the durable end that
the last record names, and then syncs. Dropping the cached pages first was rejected, because `POSIX_FADV_DONTNEED` is only advice.
The test counts the rewritten bytes; no test makes a real device fail.

## A failure

Tests that reopened a directory failed now and then with "in use by another process". Other tests were starting child processes, and a
child shares an `flock` between its fork and its exec. The lock is now released explicitly, not by closing the file.
