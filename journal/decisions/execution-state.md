# State caches and the cost of executing a transfer

## Problem

One committee must settle 250,000 transfers per second, which leaves about 3 µs per transfer on the protocol thread,
and half of that for execution. A random RocksDB read costs 5 to 11 µs, so a transfer can afford none, not even the
look-up that shows that its id is new. Snapshots must not pause the thread, and reads need recent heights.

The floor for a local transfer is two cache misses on accounts, one on the record index, and nine SHA-256 blocks for
its two entries and their share of the Merkle tree.

## Choice

| Need | Design | Alternative, not built |
|---|---|---|
| Accounts | Per bucket, a dense array of 64-byte rows and a hash index. Whole buckets are loaded by a scan at start. | One hash map of rows. It rehashes 2M rows at once, and at 458 wallets per bucket a per-bucket map would be 55% empty. |
| Is this id new? | Records are grouped by the time in their id and evicted oldest first. Each bucket also knows the newest id that it had when this process got it. Above both bounds, a miss in memory is final. | A Bloom filter look-up in RocksDB per request |
| Write-set hash, changed rows of a move, snapshot | One append-only log of encoded writes. A snapshot hands its blocks to the flush thread, which sorts them. | Dirty flags, which need a pass over the cache on the protocol thread at each snapshot |
| Reads at earlier heights | An undo list per block, 24 bytes per changed account, sorted by the first read that needs it | A version chain per row |
| Unsold seats | Ranges, and 512-seat bitmap pages that exist from their first sale | A row per seat |

A row leaves memory only once it is flushed and older than every readable height. That one rule makes results
independent of the caches. Every test runs a second replica with no cache budget and compares headers and answers.

## Measurements

```
MIMALLOC_PURGE_DELAY=-1 cargo run --release -p mojave-execution --example transfer_benchmark
```

1,875,000 wallets, Zipf 0.8, 400 blocks of 16,000 local transfers. Times are µs per transfer and include entries, the
Merkle tree and the write-set hash, but no signatures and no RocksDB. The versions ran alternately, three times each,
on a 32-core Zen 5 virtual machine at a load average of 60 to 90, so differences below 30% are weak evidence. Each row
includes the changes above it.

| Change | Execute | Sort for the flush | Peak RSS, MiB |
|---|---|---|---|
| First version | 1.64, 2.06, 2.41 | 0.42, 0.57, 0.86 | 1,008 |
| SHA-256 of leaves and nodes in 16 AVX-512 lanes | 1.56, 1.60, 1.68 | 0.38, 0.42, 0.50 | 1,006 |
| Load 128 accounts into the CPU cache in three passes, not one | 1.29, 1.31, 1.39 | 0.39, 0.47, 0.56 | 1,006 |
| Size a new record slice after an earlier one, and find slices by hash | 0.93, 1.17, 1.24 | 0.29, 0.37, 0.54 | 830 |
| Sort per partition and load the sorted writes in batches | 0.92, 1.08, 1.17 | 0.33, 0.36, 0.40 | 794 |
| Build sort keys without a temporary buffer | 1.00, 1.17, 1.24 | 0.31, 0.38, 0.39 | 794 |
| Load the record index in batches too (reverted) | 1.08, 1.18, 1.20 | 0.27, 0.40, 0.40 | 794 |

The kept version, in three further runs at a load average of 20 to 60:

| Arguments | Case | Execute, µs per request | Slowest block, ms |
|---|---|---|---|
| None | Local transfers | 0.90, 1.27, 1.32 | 24 to 40, against a median of 14 to 22 |
| `16 30000000 200 2000` | 16 shards, both hops, 200 requests per block | 2.47, 2.85, 3.25 | 12 to 17 |
| `1 1875000 1400 600 10000000` | Purchases from one issuer, all three hops | 3.44, 3.81, 4.11 | 37 to 40 |
| `1 1875000 1400 600 100` | Purchases of sold seats | 1.11, 1.57, 1.63 | 2 to 7 |

An empty block takes 5 µs with 16 channels and 14 µs with 64.

## Wrong guesses

- One loop of independent hash look-ups was meant to overlap their cache misses. It still took 17% of the profile:
  each look-up is three dependent loads and too many instructions. Separate passes brought it to 7%.
- The same trick on the record index gained nothing.
- The store-forwarding stall in the sort key was a third of `visit_sorted` in a validator's profile. Removing it gave
  0.46, 0.51, 0.54 against 0.28, 0.32, 0.47 in one series, and nothing in the table above.
- The largest item in the profile was no code of ours. mimalloc returns freed memory after 1 s, so each snapshot cycle
  faulted its buffers in again, and the kernel's page zeroing took 18%. With a purge delay of 30 s it took 3%, the
  slowest block fell from 174 to 64 ms, and RSS grew by 10% (one run each). Memory that is touched for the first time
  still costs 3 to 5 s per GB on this machine; it is a quarter of the 16-shard profile.

## The disk

The on-sale at full rate turned out to be bound by the one disk that its 160 validators share, where a read can take
milliseconds. Three changes followed. The sizes are those of the encodings; their effect on that run was not measured
separately, and the tables above predate them.

| Change | Before | After |
|---|---|---|
| A balance change writes a row that overrides the account's, so an uncached account takes two reads | 63 B | 25 B |
| A record has a flag byte and a trimmed height (sender, recipient) | 99 B, 83 B | 89 B, 73 B |
| Tickets stay cached after a flush, and the bulk thread loads a bucket that moves in | One read per first use | None |

A cross-shard transfer thus flushes 212 bytes of rows instead of 308. Most of the rest is the request key and the digest
in two records. Segments that are acknowledged before a snapshot leave only a tombstone, so they were left alone.

## Known costs

- An id more than 30 s old (less once records pass their budget), or older than a restart, reads RocksDB on the protocol
  thread. So does every id in a bucket for up to `max_id_lead_ms` after a restart, if someone sent it an id that far in
  the future.
- Once flushed tickets pass their budget of 64 MiB, all are evicted, and each first use reads RocksDB.
- A bucket is one table, so one with millions of *active* accounts pauses the thread when its index grows.
