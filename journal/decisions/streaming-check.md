# A history check in bounded memory

## Problem

The check took 850 bytes of memory per request, or 20 million requests in 16 GiB. An hour at 60,000/s has 216 million. The generator
also kept a sample per request, and one observer downloaded every block: 540 MB/s at 2 million transfers/s, through a link of 40.

Memory was not the only limit. The machines have 32 GiB of disk, and the input alone was 550 bytes per request.

## Options

| Option | Verdict |
|---|---|
| Replay all shards in time order, and keep only what is in flight | Not built. Finding a second execution needs every key of the retention period. Old resends and requests that never execute have no bound in time either. |
| One machine, with a compact encoding of entries and events | Not built. By estimate 115 bytes per request, or 25 GB, before any temporary file. Each new operation would need an encoding. |
| Compare multiset hashes of the receipts emitted and applied | Not built. The real-time check needs each receipt's two blocks, and a mismatch would name no entry. |
| Hash partitions that are each loaded whole | Not built. One bucket can have 40% of all entries. |
| **External merge sorts, with partitions spread over machines** | Chosen. One mechanism bounds the memory, divides the disk and the links, and leaves the model as it was. |

## Design

| Pass | Reads | Writes |
|---|---|---|
| Headers | Blocks, up to their entries | Every header, to every machine |
| Scan | Blocks and histories, where they were recorded | Facts by request key, and by bucket and position |
| Join | Facts by key | Unusual signers and congested routes, by bucket and position |
| Replay | Facts by bucket | Both ends of each hop, by the receipt's hash |
| Match | Hop ends | Dependencies between blocks |
| Merge | Totals, times and dependencies per block | The verdict, on machine 0 |

Four things had grown with the requests, besides the input.

- **Signers.** Signatures are verified where they were recorded, and the key is compared with the one that genesis derives. The replay assumes that key, and the join
  sends only the exceptions. This verifies requests that never executed too, and derives a key per request instead of per account.
- **Records.** Only keys that a replay entry or a read asks for get one. Those requests sort before the bucket's entries. They still grow with the resends of one bucket.
- **Entries in messages.** The joins no longer have them. After a failure, a third scan finds the few that the report shows.
- **Samples.** They go to files, and the report counts them in histograms. Percentiles were exact, and are now rounded up to 0.1 ms.

Keys and receipts are compared by 80-bit hashes, where they were compared whole and by 128 bits. Two of 216 million are equal once in 50 million checks. An executed body is
matched with a sent one by 64 bits of its digest, within its key. Stale reads count once per block, no longer once per read.

Every planted fault of the checker's tests is now also checked on three machines with no memory, so that each record is a run on disk, and the reports must be equal.

## Measurements

`docs/benchmarks.md` has the table: 12 µs per request, and 0.94 GB for 3 million requests against 0.98 GB for 20 million. The earlier version took 9.4 GB for 11 million.
Signatures and key derivation are about a third of the profile. LZ4 brings a transfer's blocks from 270 to 150 bytes, and its history is 200.

Neither 216 million requests nor separate machines were run: the test machine had no 140 GB to spare.

## A wrong guess

One build doubled the check's CPU time, and we suspected the batched SHA-512 that came with it. It had been built without inlining across crates.
