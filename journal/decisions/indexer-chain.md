# Binding the index to one history

## Problem

The index stored a height per shard, and a cursor stored a sequence number. After all validators were restored from a
backup, the indexer waited for the next height and appended blocks of the new fork to those of the old one. A restored
database likewise accepted newer cursors once it had caught up, in another order.

## Blocks

The progress row now has each shard's newest header hash, which the next block must name as its parent. That alone
detects a restore only when the new fork passes the old height, which can take days. So a second thread per shard reads
the header by quorum once a second. Such a read is at least as high as every certified block, so a lower one proves a
loss. The finding is stored, because other gateways read the same database.

A database of 0.1.0 has no hash. Its newest block is fetched again and compared by its ledger time.

## Cursors

The options were compared by reasoning.

| Digest per | Verdict |
|---|---|
| Entry | A hash and a column for each of 120,000 entries/s, and a migration that rewrites the table |
| Commit | Commit boundaries depend on timing, so a restore would invalidate cursors even when the order is the same |
| Block | Chosen: one hash and one small row per block with entries. The header hash covers the entries. |

Entries of 0.1.0 get no digests. A cursor without one is accepted only up to the end of those entries.

## Outdated answers

With its tables locked against writes, the database answered every read, with old data. A heartbeat row would cost an
fsync per second on an idle network, and would show that the indexer runs, not that it is current. The gateway instead
compares the heights in the read's snapshot with the times at which it saw those heights in the ledger.

That was a lower bound, and a gateway that had just started had seen nothing: for 10 s it served an index that was minutes
behind. One that reached no quorum did so for good. The lag is now an upper bound. The first missing block is younger than
the last indexed one, and younger than the last quorum read that did not show it. The first bound alone would count a shard's
idle hour as lag, and the second does not exist after a start. The first is taken both by the wall clock and as a difference
of ledger times, so a slow clock hides nothing.

An upper bound also grows while a shard is down, which would withhold every statement. So a statement then reads the account
by quorum, and is served once the index has its shard at the height of that read.

`statement_timeout` cannot end a wait on a paused server, and the blocking driver has no timeout of its own. The
connection therefore runs the asynchronous driver under a local timeout.

## The reason of a failed hop

The seller's entry of a failed order is `Saved`; only the return has the code. A new field in the entry would not help
old entries, and the feed cannot wait for the return, which may depend on a shard that is down. A table of returns by
request id is joined at read time. Ids start with a time, so its insertions are nearly sequential.

## Cost

With both new tables, and without prepared statements, one run of `measure_index` with 1 million transfers indexed at
least 167,000/s on PostgreSQL and 232,000/s on SQLite. A page of 100 had a p99 of 1.8 and 0.3 ms. The old code was not
run beside it.
