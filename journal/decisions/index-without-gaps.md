# An index without gaps, and answers that never change

## Problem

`--skip-gaps` let an index continue after blocks that no validator had. The dependencies of those blocks are unknown, so the sequencer guessed an order from clocks and a lookahead, and
readers guessed which events a gap could not have touched. Each counterexample added a mechanism, and five stayed open. A backend that used the API also got wrong answers without any gap:

| Use | Result |
|---|---|
| Twenty adjacent statement periods, each read just after its end | They exported 200 of 2,000, since the index was within its allowed lag |
| A consumer that reads each feed entry once | 1 of 20 sales had its amounts, which were joined from the later delivery |
| The sum of an event's feed | −5,700, since royalties and returns name no event |

## Decisions

These were compared by reasoning and by tests.

**Gaps.** The indexer stops and names the blocks. A database that already has a gap records the span of sequence numbers and times around it, and one overlap test refuses queries.
That refuses holdings of events issued after the gap, which the former release served: the index alone cannot know that such an event has no seats from the gap. `refund-event` no longer scans the ledger, so it also needs an index that
reaches the issuer's block. An index cannot yet start from a cut, because no block lists the receipts in transit there.

**Periods.** The watermark is the lowest time of the shards' newest indexed blocks. The time of the account's own shard is not enough, since the account can move to a shard whose clocks are behind.
An idle shard makes no block, so a waiting query sends `RequestTick`. A periodic tick from the indexer would need no waiting, but an idle network would grow for ever.

**Sale amounts.**

| Option | Verdict |
|---|---|
| Hold the order back until its delivery is indexed | A stopped buyer's shard would stop the whole feed |
| Put the amounts on the delivery | The seller's own feed would never have them |
| Derive the gross from the proceeds and the fee rate | Rounding maps two prices to the same proceeds, and an escrow has no fee |
| Add them to the certified entry | It needs a protocol version, and leaves old rows without them |
| Follow the prices in earlier entries | Chosen. Issues, price changes and listings precede the order in the causal order. It repeats one rule of the ledger, the royalty's. |

**Events and counterparties.** The sequencer already knows each request in transit, so it passes the event on to later hops. A fee must then follow its sale, but the order's entry does not say whether it emitted one.
The balance changes of a request add up to 0, so a request stays open until they do.

**Reasons of failed hops.** Only the return has the code, so feeds omit it on the failed hop. Statements keep it, and a period waits for it.

**Migration.** Four background scans, each with its own position, became one pass before the indexer follows again. History is outdated during that pass.

**Backups.** About 330 lines decided from inodes and version numbers whether a write-ahead log belonged to a file that had been copied or renamed, and three cases still failed.
SQLite's backup API goes through the log, so `indexer backup` and `indexer restore` need none of that.

## What failed

A restart used to rebuild the open requests from the oldest open entry. With amounts, that is wrong for an old database: a fee may precede that entry while its sale follows it, and the request would never close.
The indexer now stores a snapshot after 64 entries per open request, and applies the entries since.

The first version refused every `until_ms` in the future, and so broke the released guide, which passes one an hour ahead to mean "everything". Serving all such calls would bring the lost entries back for a caller whose clock is fast.
So only an end that is over 10 minutes ahead, without a start, counts as omitted. An export of adjacent periods passes a start from its second call on, and so fails at once.

An index from a cut was designed and not built. The receipts in transit there can be found by draining the channels and scanning the blocks in between. But the prices and listings of running events lie before the cut, so the feed would stop at
its first sale, unless the index also loaded those from a state at exactly that cut.

The derived prices first missed that a hold keeps its price when the seats are repriced. A tester's confirmation at 1,000 showed a gross of 3,000 after a rise, and stopped the feed after a cut. The index now stores each seat's price at its last hold.
