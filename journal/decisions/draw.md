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

## Measurements

`stadium-draw.toml`, scaled down: 1.5 million wallets, 62,500 bots, 11,250 seats, holds of 10 s, half of each rate, and phases of 6, 20 and 10 s. The draw is at 5 s and admits for 21 s, and
the kills last from 9 to 29 s. It ran on 40 validators and 6 gateways, on a quiet machine with 32 AMD EPYC cores, alternately with and without the two keys of the draw, with one executable from 906dffb2.
Every check passed, and nothing was unresolved or sent late.

| | Without a draw | With one |
|---|---|---|
| Bots' share of the sold seats, % | 10.2, 10.6, 10.5 | 11.1, 11.0, 10.8 |
| Bots' share of the accounts that ordered, % | 21.9 | 23.0 |
| Ratio of the two | 0.47 to 0.48 | 0.47 to 0.48 |
| Seats sold, of 11,250 | 10,782 to 10,808 | 10,764 to 10,793 |
| Worst-window p99, ms | 844, 552, 594 | 1,109, 763, 801 |
| Validator CPU per request, µs | 445, 400, 406 | 406, 408, 413 |

No fan, ordering 250 to 750 ms after its admission, was rejected as `before_admission`.

The target was a ratio of at most 1.5, but this workload meets it without a draw too, which we had not expected. Its bots name one random seat, which is usually taken, while a fan holds 2.5 adjacent
seats wherever they are free. So the run shows that the draw works under load and faults, and not that it helps. An executor test has bots that take any seats and always come first. They are 200 of
1,000 accounts, and are 200 of the 250 winners without a draw and 51 with one.

The worst window was about 200 ms slower with the draw in each pair, although the ranges overlap. The report attributes every worst window to the injected fault. We have not found the cause.

## Why the workload does not test the draw

These figures are from a Monte Carlo model of the scaled run's orders, holds and order rate, without a network. It has three seeds per row. Its first row is within one point of the measured shares.

| Bots order | Admission starts | Their seats without a draw, % | With one |
|---|---|---|---|
| One named seat, as in the workload | 1 s before the sale, as in the workload | 10.9 to 11.2 | 10.9 to 11.3 |
| One named seat | With the sale | 10.9 to 11.2 | 4.7 to 5.0 |
| 1 to 4 free seats, as fans do | 1 s before the sale | 50.6 to 51.6 | 49.3 to 51.1 |
| 1 to 4 free seats | With the sale | 50.6 to 51.6 | 32.5 to 33.2 |

- **The bots are weak.** They send 40% of the orders with 22% of the accounts, which alone would be a ratio of 1.8. But their order takes one seat and finds it free 42 to 45% of the time, and a fan's takes 2.5, of which it buys 70%.
- **The draw delays no bot that matters.** All seats are held or sold after 0.37 s. The admission starts a second earlier, so about 2,200 admitted bots wait at the opening, and they fill the bots' rate for that whole time.
- **Bots are no faster than fans.** Both arrive in one Poisson process from the same instant. With the draw every admitted bot orders, but only 16% of the admitted fans do.

So the limit of 1.5 holds with and without the draw, for a reason that has nothing to do with it. A workload that tests it needs bots that take free seats, an admission that starts with the sale, and fans who all order.
The fourth row has the first two, and falls from a ratio of 2.3 to 1.4. The workload is unchanged, so the evidence that a draw helps is still `fast_bots_win_only_in_proportion_to_their_accounts`.

## Not built

An entry that reserves the price would make each further account cost capital. Without it, one balance can visit many accounts in the order of their admission.
