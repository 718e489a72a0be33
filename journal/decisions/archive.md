# The archive

## Problem

With default retention, each validator kept a day of blocks (228 bytes per transfer) and sealed records, and older history was lost.

Format 1 fixed that, but could lose confirmed history. A segment was named by its first height, and a conditional write protected it. On a store that ignores the
condition, a write that got a 504 and was applied 10 s later replaced a longer segment, and 16 of 654 transfers were gone. Readers tried only the two nearest
segments, so two short ones hid a long one. Reads had no size limit. Validators polled: 4.9 GET/s each, or about $1,000 a month at 16 shards.

## Decisions

**A name has the range, the size and the digest of its object.** Every write is then harmless at any time, and readers try every segment that may hold a block. That removed
conditional writes, the copies in `damaged/`, the replacement of segments and the follower's stall timeout. For format 1, an object's size bounds its last height.

**Validators learn names from announcements.** The estimates per shard and month, for 10 validators and a segment every 3 s:

| Option | Cost | |
|---|---|---|
| Each validator lists for each segment | $44 more | The whole budget is $25. |
| A mutable pointer to the newest segment | $4 more, and polls | It is overwritten, and arrives in any order. |
| Names that validators can derive | Polls | Certificates and signatures differ, so a name would receive different bytes. |
| **Announcements, and a listing after 10 s without one** | None | They count only from an archiver's connection, or any client could cause reads. |
| f+1 validators read, and report to the others | $4 less | It needs a new peer message and a rotation with timeouts, and the budget holds without it. |

**A second read-back after a delay, and f+1 keepers.** Format 1 never wrote a confirmed block, so the store had the only copy after a second. A delay alone relies on an operator,
so the validator reads again before it deletes, through a listing as readers do, and reports a loss like any unconfirmed block. If all validators kept every block, they would write about 2.4 kB more per
request. Four keepers of ten write about 1 kB more. Every validator [now writes every block](../bugs/restarted-survivor-loses-blocks.md), with any delay. A day's delay would suit operators better, but a restart reads
the whole delay again, which would be 80 GB at 3,750 requests/s.

**The archiver alone reads volumes back.** Validators keep them, so nothing is deleted on that word, and it saves nine of ten reads. If each validator checked, a restart would have to read 45 GB or
trust a manifest. A volume verifies against its root, so its manifest is unsigned, and is the same from every archiver.

**Validators serve old blocks from the archive.** Giving every reader an archive option would have made early deletion a gap for
existing indexers, and a silent one with `--skip-gaps`. An unreadable archive therefore yields no reply rather than "unavailable".

**Validators report their oldest unconfirmed block, and the archiver repairs what stays there.** That one mechanism covers
corruption, loss, a rotated key, and an archiver that starts after blocks were lost.

**Read-back checks the archiver's signature and the headers, not every entry.** Hashing every entry again would protect only against an
archiver that can already destroy the objects.

**A validator starts although the probe fails.** Otherwise a late mount after a power loss would stop the ledger. The archiver exits.

`object_store` syncs nothing in a directory unless `with_fsync` is set, and shows no progress of an upload.

## Measurements of format 2

All ran on 32 cores that other work kept full, at a load average of 50 to 200, so times are pessimistic and noisy.

A rebuild of one hour at 10 transfers/s and 50 ms per request, in multiples of real time (`measure_rebuild`). Format 1 had 19.

| Step | 1 shard | 4 shards | 16 shards |
|---|---|---|---|
| 32 segments at a time | 182 | 191 | 96 |
| One certificate verified per segment | 846, 903 | 561, 865 | 131 to 316 |
| One per range, and segments of 8 s at light load; these two were not measured apart | 1,388 to 1,592 | 2,365 to 2,423 | 545 to 784 |

One shard of 10 at 3,750 requests/s for 46 s, three runs each in turn:

| | On disk at the end | The archiver's CPU time |
|---|---|---|
| Format 1, on the previous release | 502 to 541 MiB | 0.48 to 0.62 s |
| A delay of 0 | 438 to 593 MiB | 0.83 to 1.00 s |
| A delay of an hour | 681 to 724 MiB | 0.85 to 1.01 s |

In a profile of the archiver, the follower had 95% of the samples and the announcer 0.5%; zeroing new pages had 12%. The rest of the difference from format 1 is not explained.

`count_requests` counted $193 a month at light load with segments of 3 s, and $97 with 8 s. `docs/archive.md` has the counts. The benchmark was pointed at that
server by a local edit, with a deletion delay of 120 s.

Four hosts of the previous release, which had deleted five volumes, were upgraded one at a time after the archiver. All 386 transfers settled, the first one's resend
resolved, and `mojave archive verify` found no gap.

## Measurements of format 1

One run each, on one machine of 8 cores, at a 50 ms round trip. "Before" has the two benchmark options, and no archiver.

| Workload | | Written | Peak disk | Worst p99 | Archiver |
|---|---|---|---|---|---|
| A quarter of `on-sale.toml`: 4 shards of 10, 15,000/s | Before | 18.1 GiB | 9.3 GiB | 944 ms | |
| | After, 1 MiB per reply | 16.2 GiB | 8.6 GiB | 1,006 ms | 0.07 cores |
| 1 shard of 4, 170 s at 100,000/s, then 70 s at 10,000/s | Before | 34.2 GiB | 18.6 GiB | 414 ms | |
| | After, 1 MiB per reply | 41.3 GiB | 21.6 GiB | 383 ms | 2.6 µs per request |
| | After, 4 MiB per reply | 29.2 GiB | 18.0 GiB | 343 ms | 2.4 µs per request |

Old requests had a p99 of 257 ms in the last run, with a directory as the archive, against 246 ms before.

## Wrong guesses

- One reply of 1 MiB per round trip seemed enough. A shard at 100,000/s makes 23 MB/s, so the archiver fell behind and every validator
  wrote most blocks. Full replies now grow to 4 MiB, under a separate rate so that other queries do not wait for them.
- Requiring a valid key for every manifest made restarted validators count released volumes as missing after a key rotation. Nobody could
  store them again. Validity now matters only when a validator deletes something.
- The same runs showed reads that timed out on an idle shard, with or without an archiver. A full query queue answered like a missed
  height, so clients switched to `ReadFrom`, whose further heights held the queue for 10 s. A distinct reply with only a backoff still
  failed 4,096 concurrent scans within 60 s, because the resends arrive together. The client now resends one dropped read per answer.
- Concurrent requests seemed enough for a fast rebuild. At light load a block is mostly its seven signatures, and with 16 shards an object is only a few blocks, so
  the rebuild was bound by CPU: first per block, then per object.
- Caching that a block is missing would save listings, but a validator could then call a block unavailable that it has just confirmed. The cache only suggests names.

## Not built

The archive has no snapshots, so it cannot restore a committee. Blocks hold outcomes rather than inputs, and cannot be executed again.
A restore without a rollback would need each commit's batches as well.
