# State sync that converges

## Problem

A wiped validator of a shard with 6.8 GB never rejoined at 60,000 requests/s: it installed three snapshots in 400 s and kept all of
them. Two validators of a shard with 3 GB installed five between them, although each download took under 50 s.

## Causes

They were found by reading the code, and the fixes were not measured one by one.

| Cause | Fix |
|---|---|
| Peers kept the log after a snapshot for at most 2 minutes, and the scan for the manifest counted against that. | Consensus continues from the snapshot when it is chosen, one round trip after the search starts. |
| The lease ended 15 s after the last chunk, which is when the validator only began to fetch the log. | The lease is renewed until execution has caught up. |
| Batches were fetched only for the next 128 commits, so at the speed of execution. | They are fetched for every pending commit. |
| Replayed blocks need certificates, which the peers' archives had dropped after the benchmark's 30 s. | The validator collects certificates ahead of execution. |
| Any 10 s without an executed block started another sync, also while the first rounds were being fetched. | That timeout doubles. |
| A download was abandoned after 5 s without a chunk, and the next snapshot started from an empty database. | The search runs beside the download, and the replacement is kept. |
| Snapshots were deleted only at a flush, which a validator that only syncs never has. | They are also deleted after an installation and when a lease ends. |

## Reusing rows

| Option | Verdict |
|---|---|
| Keep the log for longer | It only moves the limit, and every validator pays for it all the time. |
| A Merkle tree over the state | It costs CPU for every transfer. |
| Cache the digests of unchanged chunks | Each process must first scan its whole state, at about 200 MB/s. |
| Content-defined chunks | Not needed: a manifest names each chunk's key range, so the receiver can hash that range of its own rows. |
| **The height of each table's last change, and then digests per key range** | A flush compares five bytes per row. Unchanged tables cost no read on either side. |

The heights are upper bounds that differ between validators after a sync or an upgrade. So the syncing validator chooses the tables,
and the subject of its manifest includes their digest. Otherwise an honest reply about another choice could confirm a false entry.

One opened account marks its bucket's whole account table as changed. Both sides then scan it, but only one chunk is sent.

The replacement is patched with the differing rows and not with range deletions, which would slow later reads.

## Leases

A limit on a lease's duration is a timer on which liveness depends. The limit is now on size: two snapshots per peer and 1 GiB of log.
Staged copies [follow that log](../bugs/state-sync-repeated-during-moves.md). A validator that misses one syncs past the move, and reuses the rows that it had staged.

## Wrong guesses

- Searching for a newer snapshot after every stall seemed harmless. In a test at 10 kB/s the download changed its snapshot although the
  sources still had it. It now searches only after a source has refused.
- Doubling the request timeout during silence sent 39 chunks for 18 on a link that takes 20 s per chunk. It now quadruples.
- f+1 equal offers seemed enough, but a manifest needs f+1 holders that answer. A faulty peer that vouched for the snapshots of one near
  peer, with the third 30 s away and a flush every second, kept a sync from ending for the whole test of 5,000 s. After every second stall, the search now names a
  future height. Doing so after every stall broke the sync of a distant validator with short leases.

## Measurements

`large-state-rejoin.toml` without its move, on one machine of 8 vCPUs, one run: the paused validator was back after 6.1 s and the wiped
one after 23.7 s. Each installed one snapshot, in 4.8 and 4.3 s. The longest commit gap was 2.0 s. The 3 GB are in the genesis store, so
neither downloaded them.

From protocol 5, a validator syncs from a [certified checkpoint](certified-checkpoints.md) instead.
