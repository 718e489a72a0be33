# Log syncs on a disk that copies and flushes share

## Problem

A round has two log syncs, and waits for the slowest validator's. On one machine all validators share a virtual disk with one queue. While a 3 GB
bucket moved, other wallets' p99 rose from 540 to 1,785 ms, and the on-sale had slow stretches in which validators used less CPU.

Samples of the device's counters showed two causes.

1. **The disk has a burst allowance.** It takes 1,150 MB/s for about 26 GB, or 900 MB/s for about 31 GB, and then 340 to 590 MB/s. That fits a
   host cache of some 17 GB that drains at about 400 MB/s. The on-sale wrote 480 MB/s, so whether it slows depends on the host's other tenants.
2. **Table writers had no limit on what they queue.** `SstFileWriter` ignores `bytes_per_sync`, since the C API gives it default environment
   options. Each of ten destinations could queue 64 MiB ahead of a log sync.

## Options

`large-bucket.toml`, one run each. The last two were shortened to 80 s. Other wallets' p99 is about 550 ms before the move.

| Version | Disk, MB/s | Mean wait per write, ms | Move, s | Other wallets' worst p99, ms |
|---|---|---|---|---|
| Before | 1,150, then 340 to 590 | 3, then 19 | 57 | 1,785 |
| A writer waits for each piece, then pauses as long; 85 MB/s | 880, then 420 to 590 | 1.3, then 6 | 63 | 1,040 |
| **That at 100 MB/s, and LZ4 for downloaded tables** | 780 | 1.0 | 55 | 638 |

Ids and keys are random, but LZ4 removes RocksDB's 8-byte sequence number and most of each balance. The run wrote 30.1 GiB instead of 36.5. Test
wallets start with equal balances, so real ones would save up to 4 bytes less of the 66 per row. The move now ends before the allowance does.

| Other change | Gain |
|---|---|
| The benchmark holds its history in memory, up to a twelfth of it | 600 bytes per request less during the run: 36 MB/s of the on-sale, 122 MB/s at 200,000/s |
| 48 spare archive segments instead of 4 | No discards of 60 to 145 MB/s at that rate. With the row above, the mean wait per write fell from 1.2 to 2.9 ms to 0.7 to 1.6. |
| `bytes_per_sync` of 256 KiB | None measured. We took it for the flushes' limit, but it applies only to compaction. |

## Periodic flushes

With those changes the on-sale still had a slow stretch, from 97 to 133 s. Its throughput to the disk did not fall, so the disk was not at a hard limit:
a committee's ten flushes of 13 MB each saturated it in bursts. A periodic flush now pauses 30 times as long as each piece took, for at most a third of its
interval, and is compressed unless the shard flushes more often than every 8 s. A flush that a move exports does neither.

One run each. Both had a stretch at about the same time. The second also has cheaper exports and a faster host.

| Version | Wait per write, normal / slow, ms | p99 of the windows in the stretch, ms |
|---|---|---|
| Before | 0.5 / 2.8 to 5.7 | 1,008, 999, 1,548, 1,308 |
| **Spread and compressed** | 0.2 / 1.5 to 3.5 | 862, 871, 923, 1,261 |

The bytes written did not fall, 77 GiB in both, because shorter rounds sync more often. Each stretch began when the run's files had reached about 26 GB,
which suggests that overwrites are free. But five other runs passed that size without one, so the threshold is not ours to rely on.

The cost is that a move's flush can queue behind a paused one. That was not measured alone; in the on-sale the slowest move took 2.6 to 3.4 s, against 3.7 to 4.9 before.

## Not built

- **A parallel scan.** The manifest takes 15 s of the move while the disk idles, and that time would allow a lower rate.
- **Compressing the archive:** an estimated 3% of the on-sale's bytes, on the protocol thread.

Later measurements [spread a flush over its whole interval](turn-pacing.md#flushes).

## The rules in release 0.2.0

The protocol thread only appends to a buffer. A writer thread syncs all waiting records together, and writes large appends ahead of
the sync. It overwrites zeros or recycled segments, so a sync rarely allocates blocks. A sync of more than 4 KiB is padded to a page
boundary, so that the next one does not write that page again. A round has two syncs, which its decision shares. An append blocks only when the disk is
256 MiB behind. An idle validator writes nothing.

Certified blocks wait in a queue of up to 256 MiB, in which they are readable, for a thread that compresses and writes them. Their sync
starts within 200 ms, or when the validator stops. A flush waits until all earlier blocks are durable, and notes that position in
`archive/durable-end`, so that damage before it never looks like a torn tail.

State changes only by flushes, at heights that execution chooses alike on all validators. A flush is one sorted table, ingested
atomically with its height, certificate and log position. RocksDB's memtable and WAL are unused.
Compaction is size-tiered, starts at 32 to 56 sorted runs (a random number per process), writes LZ4 at up to 64 MiB/s, and drops
request records that have expired. Each flush leaves a directory of hard links, the **snapshot** of that height.

Deletion happens at a flush, after a state sync and when a lease ends. Staged buckets are also deleted 15 s after a start, and as soon as the disk has no room for a move.

A table's writer waits for the disk after each MiB and then pauses, so that a log sync never queues behind a whole table.

| Table | Pause | LZ4 |
|---|---|---|
| A periodic flush | 30 times the wait, but at most a tenth of what remains of the time since the previous one, or of 15 s | If that time is at least 8 s |
| A flush that a move exports, or small downloaded buckets | As long as the wait | No |
| Other downloaded chunks | As long as the wait | Yes |

Flushes run one at a time. The pauses of a periodic flush end as soon as another flush, a move, a state sync, a rollback or a stop waits for it.
