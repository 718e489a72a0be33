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

## Implied digests, padding and compaction

A digest is 32 incompressible bytes in each receipt, record and entry, and for a transfer or a purchase it is a function of the fields beside it. A first receipt and the records of
a transfer now carry those fields, and the reader hashes them. A stored block replaces each digest by its exclusive-or with the implied one. That is its own inverse for any input, and
leaves the rest to LZ4, so it needs no format of its own.

The old and the new build ran at the same time, for 50 s on 2 shards of 10 at 7,500 requests/s, with 2 withholding and the history check passing. The bytes are each thread's `wchar`.
The new build also had other changes to the ledger. The machine was at load 80, and in a second pair so starved that rounds took three times as long.

| Change | Bytes per request before | After | The starved pair | Cost |
|---|---|---|---|---|
| Records of transfers: values of 19 bytes and up, instead of 51 and 35 | 1,320 in flushes | 1,050 | 1,590 and 1,100 | A hash per replay |
| Masked digests in local blocks | 800 | 620 | 900 and 630 | 3 µs per request, on the compressor |
| First receipts of 63 bytes instead of 94, and padding | 2,710 in the log | 2,730 | 2,520 and 2,400 | A hash per receipt |
| LZ4 in compactions; `measure_store 7500 900`, per transfer and replica | 204 | 183 | | None seen: reads took 23 µs in both |

`wchar` counts the padding, half a page per sync, but not the page that each sync no longer rewrites. By count, that page is 360 bytes per request. Other programs shared the device, so its
counter was of no use. Volumes shrink with the records, but these runs had no seal. With 16 shards almost every request has a receipt, and few blocks have both of its entries.
Scaled to that, the changes save an estimated 1.2 kB of 7.9. **The target of 4.5 kB is not met.**

| Tried | Result |
|---|---|
| Masked digests in the shared archive | Dropped. Every read-back must undo the masks, which took 5 µs per request to save about 85 bytes. |
| No sync of its own for a decision | 2.28 syncs per block against 2.34, which is within the noise. We had taken decisions for the 0.7 above two, but a decision comes in the same turn as the vote. It stays, because a commit that is executed during the vote's sync would otherwise start another. |

**Each sync also writes the inode.** On ext4 without a journal, a profile shows `fdatasync` waiting for the inode's block even when a write changed only the modification time. That is a third of the
sync's I/Os, 1% of all CPU time and an estimated 350 bytes per request. `O_DIRECT` had as many context switches. Flushing the device through another file would avoid it, but would be durable only on some file systems.

## Not built

| Option | Estimated gain, bytes | Why not |
|---|---|---|
| `O_DIRECT` with 512-byte sectors | 130 | The device's physical sectors are 4 KiB, and reads of batches would go to it; see [write-ahead-log.md](write-ahead-log.md). |
| LZ4 for batches | 220 to 430 | A record's position is needed at once, so it would run on the protocol thread, before the vote. |
| Short references to earlier digests in votes and proposals | 220 | Records are read by position, and their predecessors may be released. |
| Zstandard for blocks | 90 | A C library, for 6 points of the ratio |

All of these together would leave about 6 kB. Signatures, keys and ids are incompressible. With 16 shards, the certificates of 15 bundles per round add an estimated 600 bytes to the batches.
The target needs fewer copies or fewer bytes in the protocol: erasure-coded batches and volumes, or records that stay out of the flushes until they are sealed. Each changes what a recovery relies on.
