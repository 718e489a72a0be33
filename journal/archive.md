# The archive

## Problem

With default retention, each validator kept a day of blocks (228 bytes per transfer) and sealed records, and older history was lost.
The benchmark hid that with two options: 5 to 30 s of retention, and entries on only f+1 validators.

## Decisions

**The confirmation is a signature inside each object, and validators poll for it.** A message or an ordered item would save the polls,
about five small requests per second and validator. But a validator must read the object back in any case, and this way nothing is
replicated, no protocol version changes, and a restart needs no stored cursor.

**Validators serve old blocks from the archive.** Giving every reader an archive option would have made early deletion a gap for
existing indexers, and a silent one with `--skip-gaps`. An unreadable archive therefore yields no reply rather than "unavailable".

**Validators report their oldest unconfirmed block and volume, and the archiver repairs what stays there.** That one mechanism covers
corruption, a rotated key, and an archiver that starts after blocks were lost.

**Read-back checks the archiver's signature and the headers, not every entry.** Hashing every entry again would protect only against an
archiver that can already destroy the objects.

**Blocks wait in memory for their confirmation.** The log can recompute them until the next flush, so only about the last second before
each flush is written whole.

`object_store` syncs nothing in a directory unless `with_fsync` is set.

## Measurements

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

## Not built

The archive has no snapshots, so it cannot restore a committee. Blocks hold outcomes rather than inputs, and cannot be executed again.
A restore without a rollback would need each commit's batches as well.
