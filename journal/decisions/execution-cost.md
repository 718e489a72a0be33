# The cost of execution with cold caches

## Problem

The on-sale on one machine may cost 200 µs of validator CPU time per request, and cost 410. A validator runs for about a millisecond at a time, between
159 others, so whatever it touches comes from memory.

Shares of all validators' samples, on 4 shards of 10 at 15,000 requests/s, where a request cost 303 to 361 µs:

| Term | Share | Per replica and request, µs | Floor, µs |
|---|---|---|---|
| Execution: 2.2 entries | 13.1% | 4.3 | 0.6: 2 account misses that overlap, 10 SHA-256 blocks in 16 lanes, 400 bytes of BLAKE3 |
| Of that, rows of tickets and events | 2.4% | 0.8 | |
| Of that, the Merkle tree and the write-set hash | 2.0% | 0.7 | 0.3 |
| The log's thread, and waking it | 6.8% | 2.2 | 1.5: two syncs of 180 µs per 235 requests |
| The allocator, called from everywhere | 6.4% | 2.1 | |
| Flushes: 4.4 rows. A third is the sort, a fifth LZ4, and the rest RocksDB's table builder. | 5.4% | 1.8 | 1.1: 0.25 per ingested row |
| Decoding items and their digests | 1.7% | 0.6 | 0.2 |
| Local blocks and read-backs | 1.4% | 0.5 | |

Even at their floors, these terms would free about a fifth of the total, so they cannot halve it.

Source lines showed where execution waited. It was not on accounts, which were already loaded in groups, but on the small arrays that are indexed by bucket: the
status of the recipient's bucket alone was 0.85% of all samples, and the height in the undo log 0.6%. A shard's buckets are strided, so each has its own cache line in every array.

## Changes to execution

`transfer_benchmark` ran each version at the same time as the first, on a machine at load 110 to 185. The figures are user-mode samples outside the generator, in µs per
request, one run each. Each row includes those above it. The first row varied between series, so compare ratios.

| Change | 16 shards, 235 transfers per block | 1 shard, 16,000 per block | 16 shards, purchases |
|---|---|---|---|
| None | 2.69 | 1.39 | 7.19 |
| Buckets in two lines, an index with one line per look-up, prefetch instructions, a tree per table, no copy of the write log, and [implied digests](disk-writes.md) | 2.33 | 0.98 | 6.55 |
| The record index is prefetched too | 2.06 | 1.03 | 6.04 |

A second series gave 3.08 against 2.32, and 1.46 against 1.01. The parts of the second row were measured only together. Implied digests add a hash per receipt.

An [earlier attempt](execution-state.md) to load the record index in groups had gained nothing. It used loads, which must retire, and the hash needed the bucket's partition.

| Change to the flush's sort | The same three cases |
|---|---|
| None | 0.34, 0.30, 1.28 |
| Prefetch instructions | 0.33, 0.20, 1.17 |
| Keys with a long common prefix get a second prefix, instead of comparisons in the log | 0.30, 0.23, 0.65 |
| Sort keys exist for one partition at a time, and 8 bytes per write for all | 0.22, 0.18, not run |

## The allocator

`_mi_page_malloc_zero` was the fifth function of the profile. mimalloc reuses a freed block only after the other free blocks of its page, and reads the next pointer from each,
so a short-lived vector misses the cache. The protocol thread now keeps the last 32 freed blocks of each size up to 8 KiB.

In each of three runs, the validators with an even process id had that cache.

| | Without | With |
|---|---|---|
| The allocator's share of the protocol thread, two runs | 8.2%, 7.6% | 3.4%, 3.2% |
| `memmove` | 4.5%, 4.1% | 5.1%, 4.6% |
| CPU time of that thread | | 2.4%, 5.8% and 0.3% less |

Some of the misses only move to the first write. The runs shared the machine with builds, so the last row is weak evidence. jemalloc has such a cache, but was not tried:
the prefaulted heap and its huge pages are tuned to mimalloc.

## What gained nothing

| Option | Result |
|---|---|
| A comparison of sort keys without branches | 0.30 against 0.33 in one case, and 0.23 against 0.20 in the other |
| `O_DIRECT`, with or without `O_DSYNC`, for appends of 27 kB | 180 to 197 µs of CPU per sync, against 183 and 191 |

**A wrong guess:** that clearing new pages is a tenth of the on-sale. With 512 MiB prefaulted it was under 1% of the samples. At full scale 200 MiB are. A validator with few accounts grew to 223 MB
in 70 s, and to 342 MB after a stall. It does matter on one committee at 80,000/s, where the heap passes its prefaulted 512 MiB: 12% of the samples of the first 14 s, of which 2.7% were the flush's sort keys.

## In validators

The gains of the benchmark mostly do not survive there. The first and the last build ran at the same time on 2 shards of 10 at 7,500 requests/s. The last also had new rules for sales, which
read and write more rows, and the masks of stored blocks, which cost 3 µs.

| | Before | After |
|---|---|---|
| µs per request, two pairs of runs | 299, 362 | 303, 355 |
| Execution's share of the samples | 11.0% | 9.9% |
| The share of writing flush tables | 3.4% | 3.1% |

**The total did not move beyond the noise.** In that profile no function of execution is above 0.8%, and the trees of rows together have 1.5%.

## What is left

On one committee, execution was 27% of the protocol thread after the first two changes, and a quarter of that is hashing. That thread also copies each certified block twice.
