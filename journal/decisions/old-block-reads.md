# Reads that a peer can ask for

## Problem

The block archive had one index entry per 64 blocks, or per 8 MiB segment after a restart, and cached the positions of one
such group. Requests for certificates at alternating heights re-read a group each time: 130 to 22,850 read calls per block,
on the protocol thread, charged as one. Real processes showed a commit gap of 36 s. The simulator's archive cost nothing.

## Options

| Option | Result |
|---|---|
| Cache more groups | Not built: a peer asks for one more |
| An index file beside each segment | Not built: a second format that a crash can leave inconsistent |
| A height and a position per block in memory | Not built: 16 bytes per block |
| Runs of consecutive heights with 32-bit offsets | Chosen: about 5 bytes per block, or 9 MB for a day at 20 blocks/s. Two read calls per block. |
| Scan all segments at the start | Not built: it reads the whole archive. A segment is scanned by one read when it is first needed. |

A cheap read still waits for the device, so only blocks in memory are served on the protocol thread. A job reads the others,
one at a time per peer. It locates a record under a lock and reads it without one, so its segment may be recycled in between;
the checksum covers the position, and such a block is reported as missing.

## The same fault in execution

Once the simulator charged reads, seed 411 of `Scenario::generate_attack` had a turn of 102 ms. One vertex replayed old requests,
and execution made 19,568 reads of the store. On a real disk a recently flushed row costs 60 to 100 µs, not the 5 µs charged.

| Option | Result |
|---|---|
| Read the records when a batch is decoded, into a cache that writes invalidate | Built. The turn stayed at 103 ms. |
| Also make the commit wait for that job | Built. Still 103 ms: the ids were frozen, and the reads were those of their absent late records. |
| Read both kinds of rows for one commit, and drop them after it | Chosen: the seed passes. Nothing needs invalidation, because no uncached row changes while execution waits. |

A commit with fewer than 192 such reads makes them itself. The job also reads the sealed ranges that witnesses name: 3,000 invented ones took a turn of 15 ms.
A vertex of 32,768 `Prove` items, which once took a turn of [162 ms](payload-budget.md), takes 4 ms of simulated time with that job.

## All other reads

Queries, late watches, channel pulls, the range of a sealed record and fetches from the log also read on the protocol thread. Reads of the state go through the
code that executes commits, and one read may depend on another.

| Option | Verdict |
|---|---|
| A prefetch plan per kind of query | Not built: each new query needs one, and a forgotten row is read on the thread again |
| Run the query in a job, on a copy of the unflushed rows in its range | Not built: a second implementation of every read at a height |
| **Attempt the query on a store that records misses, read those in a job, and repeat** | Chosen. A new query needs nothing, and a cached one pays two uncontended locks. |

A result stays valid until the evictable height changes, because every row written above that height is in memory and wins. A miss looks like an absent row,
so the two places that cache an absence check for it. The execution tests suspend each read of their replica without caches across later commits, and compare the answers.

Wrong guesses:

- We first repeated the attempt as soon as its job ended, and charged the disk queue. Its cost is unknown beforehand, so 75 cheap reads could return at once, each for a
  page of 1,000 unflushed accounts, and a status request of another client missed its 20 ms. Resumed queries now wait in the queue of queries again.
- An attempt continued after a miss, to find further ones. A page of accounts then paid in full twice: 8 pages a second under a flood, where the test demands 100. It now stops.
- The simulator first counted forbidden reads. Its disk now panics at the read, which names the code. That showed three more places, all in recovery.

One fair queue now holds every read of the local disk. It replaced the pool for stored blocks, and the table of peers with a certificate job.

## Still on the protocol thread

Rows that execution misses in its caches, the push of a segment that has waited behind 1,024 others, and the own log during recovery.
