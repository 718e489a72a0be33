# The draw

## Problem

An [order rate](order-rate.md) gives its slots in proportion to orders. Bots send more orders per account than fans, and send them sooner, so they get more than their share of
accounts. A queue by arrival has the same fault. A random queue that the operator shuffles asks fans to trust the operator.

The ledger has a threshold coin already. The question was how to use it so that nobody gets to choose between two results.

## Whose coin

| Option | Result |
|---|---|
| A consensus round's coin | Many rounds have one, and each is public before it is known which round holds the close. Whoever can delay the close chooses among them. |
| The coin of the issuer's shard, named by the event, with the closing shard recording the seed even after a move | The first plan. It fails with a restore: the seed becomes public, a restore discards the close, and the planner moves the bucket before the second close. Each shard is one more seed to choose from. It also ties a shard's retirement and every committee's handover to draws. |
| **The control shard's coin, named by the network and the event** | Chosen. No move or restore appears in the name or the key, so the argument needs no cases. A verifier needs one committee, and only one handover waits. |

The price is that a stopped control shard delays every seed. A real sale closes its draw long before the admission, and the issuer can postpone the schedule.

Shares are ordinary items, verified in execution. A message of their own would save one commit, but would need retransmission, and an item to record the result anyway.
Execution has no randomness, so it verifies each share alone instead of in a batch. It looks only at each validator's first share, which bounds what a faulty one costs.

Draws close in groups of 32, and the next group only once the last has its seeds. With overlapping groups, a stream of draws could keep a handover waiting for ever.

## Where a shard keeps a draw

The first plan extended `OrderRate`. A shard keeps 1,024 rates and drops the oldest, which is harmless for a rate. For a draw it lets anyone with 1,024 events remove the queue.
So a draw is a row outside the buckets, as a cancellation is, and costs 256 state units. Its updates come from the issuer's shard, from that shard's successor after a move, and from the
control shard. A revision number makes them commute.

The first version let the issuer only advance the schedule, so that a minimum would merge updates. But sales get postponed, and the order does not depend on the times.
Only the close must never be postponed, since the seed may be public from then on.

We considered shifting the admission when the seed is late. That takes a time from the control shard's clock, so one clock jump there could block a sale beyond the issuer's reach.

## Accounts that are opened after the close

Anyone who knows the seed can find an id with a top rank in a million hashes. Marking accounts only while a shard knows of a draw leaves a gap for a shard that hears of it late.
Closing in two phases, with every shard's confirmation, needs no clock but lets any stopped shard block the draw. So every opening stores its time, in a row of its own.
An order reads that row only once its rank is admitted, so a flood of early orders costs one hash each and no disk read.

## Tests that could have passed for the wrong reason

With the wait for the certificate removed, the simulator's test saw 15 messages with shares while no closing block was certified; with it, none.

A test of admission control failed at first because the row cache drops rows outside buckets after each snapshot. Validators then treat early orders as ordinary until the next commit
has read the row again. That costs nothing but a slot in a window, so it stayed.
