# The order of the indexer's feed

## Problem

Each shard has its own log, and the indexer downloads them independently. In arrival order, three things go wrong:
a credit can precede its debit, a ticket's delivery can precede its sale, and after a move the new owner's entries of
an account can precede the old owner's, so the running balance of a statement jumps.

## Options

These were compared by reasoning and by tests, not by benchmarks.

| Option | Verdict |
|---|---|
| Sort by ledger time | Shards' clocks are not causally related. An idle shard also gives no bound, so the feed would wait for it forever. |
| Order by channel cursors | Headers commit to them only as a Merkle root, and blocks do not carry the leaves. |
| Arrival order, sorted at query time | It works for one ticket, but not for a paged feed. |
| Wait for the hop that emitted each receipt | Chosen. Entries already name their request, and their kind gives the hop. |

A block is appended once each receipt in it has its emitting entry in the feed, and once the source of each bucket that
it activates has reached the move's epoch. Shards act only on certified blocks, so there is no cycle. A shard that is
down delays only blocks that depend on blocks of it that the indexer has not fetched.

## Details that mattered

- A first idea made the destination's *cut* wait for the source's. That can deadlock: the source's cut block may apply
  receipts that the destination sent after its own cut. Only the activation may wait.
- The set of receipts in flight is not stored. It is as large as the channels' backlog when a shard is down, and would
  be rewritten ten times a second. The progress row holds the oldest sequence number that is still open, and a restart
  rebuilds the set from there.
- Royalties and fees have no hop number of their own, so they are not ordered against their sale.
- Two databases interleave the shards differently. Cursors carry a random database id, since a cursor from another
  database would silently skip and repeat entries. For the same reason SQLite runs with `synchronous = FULL`.

## Gaps

A missing block stops the indexer. Without an override, though, no index could ever be started on a network older than
the validators' retention. `--skip-gaps` is that override, and is off because it makes statements incomplete. A receipt
then stops waiting [once no shard can provide its emitting entry](../bugs/refund-paid-reordered-resale.md).

Superseded in part by [an index without gaps](index-without-gaps.md).
