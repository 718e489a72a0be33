# Disk writes per request

## Problem

The on-sale writes 7 to 8 kB per request, over all validators and the archiver. The target is 4.5 kB.

## Where the bytes go

The on-sale ran for 180 s on 2 shards of 10 at 7,500 requests/s, with one seal. The bytes are each thread's `wchar`, and the log's segments were
parsed by record kind. The machine was oversubscribed (load 90 on 32 cores): 1.21 of 1.35 million requests were answered in time, and rounds were slow.
The two terms that grow with rounds were therefore measured per round in the first 20 s, and are scaled to 18 rounds/s.

| Term | Copies | Bytes per request | Source |
|---|---|---|---|
| Batches in the log: requests and receipts | 10 | 2,410 | Measured |
| Other log records. Per round: proposals 4.9 kB, votes 3.3, the decision 1.0, certified references 0.4 | 10 | 460 | Scaled |
| Partial pages: 2.7 syncs per round, each of which writes one more page | 10 | 530 | Scaled |
| Flushes, already in LZ4 | 10 | 1,560 | Measured |
| Local blocks before compression: 4 keepers, and whoever flushes before the confirmation | 5.1 | 1,430 | Measured |
| Volumes. The run seals less than half of its records, so a long one writes over twice as much. | 10 | 480 | Measured |
| The archive before compression: segments 280, volumes 40 | 1 | 320 | Measured |
| Compaction. Twelve periodic flushes do not reach its trigger. | 10 | 0 | Measured |
| **Sum** | | **7,190** | |

Preallocation wrote 42 MB per validator, before the load. Inode and bitmap writes were not attributed, because other programs shared the device.

`write_bytes` in `/proc/PID/io` is useless for the log: it counts a whole large folio for each append, 13.3 GB for 3.0 GB of records, while the
whole device wrote 10.1 GB. On a file of 4 KiB folios, it showed 7,188 bytes for a synced append of 3,100, and 4,096 if the append was page-aligned.

## What compresses

Compressed size over original size, per record, on one validator's files of a shorter run with 2 shards:

| Data | LZ4 | LZ4 with the previous 64 KiB as dictionary | Zstandard, level 1 |
|---|---|---|---|
| Blocks | 0.62 | 0.62 | 0.56 |
| Batches | 0.91 | 0.90 | 0.86 |
| Proposals / votes | 0.99 / 0.95 | 0.55 / 0.47 | 1.01 / 0.98 |
| A flushed table, compressed again in pieces of 4 / 64 KiB | 0.99 / 0.95 | | 0.96 / 0.91 |

With 8 shards, blocks reach only 0.70, since fewer requests have both their entries in one block. Batches reach 0.82 to 0.86.

## Changes

Three alternating runs each of 40 s, on 8 shards of 4 at 8,000 requests/s, without LTO. The history check passed in all. The two changes affect separate
files, so each row is the gain of one.

| Change | MB before | MB after | CPU per request |
|---|---|---|---|
| **LZ4 for local blocks** | 210, 212, 209 | 152, 156, 148 | 3.1, 3.4 and 1.6 µs on the new thread, for 2.3 copies |
| **LZ4 for archive segments** | 91, 90, 90 | 63, 64, 64 | Within the noise, in the archiver and in the read-backs |

Applied to the table above, they save about 400 and 85 bytes, which leaves **6.7 kB**. The full on-sale was not run. The machine was too busy to compare latency:
the worst windows' p99 was 2,612, 1,016 and 788 ms before, and 1,232, 17,635 and 438 ms after. The slow run coincided with a build.

A confirmation releases 3 s of blocks at once, and compressing those on the protocol thread would stall a round for an estimated 5 to 10 ms. They pass through a queue
with a lock of its own instead, which also takes their checksum off that thread. Records carry a flag, so the migration to disk version 3 rewrites only the identity.
A genesis store of version 2 is left alone, because validators that are not upgraded yet may share it.

## Not built

| Option | Estimated gain, bytes | Why not |
|---|---|---|
| Padding each sync to a page boundary | 270 | The first guess was the whole 530, but the padding wastes half a page on average. The log would grow 10% faster, so more syncs would extend a file. |
| `O_DIRECT` with 512-byte sectors | 460 | Reads of batches would go to the device; see [write-ahead-log.md](write-ahead-log.md). |
| LZ4 for batches | 220 to 430 | A record's position is needed at once, so it would run on the protocol thread, before the vote. |
| Short references to earlier digests in votes and proposals | 220 | Records are read by position, and their predecessors may be released. |
| Zstandard for blocks | 90 | A C library, for 6 points of the ratio |

All of these together would leave about 5.4 kB. Signatures, keys, ids and digests are incompressible, and batches, flushes and volumes alone take 4.45 kB in ten copies.
The target needs fewer copies or fewer bytes in the protocol: erasure-coded batches and volumes, or records that stay out of the flushes until they are sealed. Each changes what a recovery relies on.
