# Planning an unannounced step, and leaving slow shards alone

[docs/planner.md](../../docs/planner.md) has the rules. This continues [planner-demand.md](planner-demand.md).

Real figures are from 8 Xeon virtual CPUs with crate-local LTO: 6 shards of 4 validators with one CPU each, a round trip of 50 ms, and 128 accounts of one shard that take
95% of 17,000 checkouts/s. Model figures are from `crates/planner/tests/planner`, with the real control state and planner.

## Problem

The first plan came 1.2 to 4 s after the step, and moved about 86 of the 107 buckets that had to leave. The source stayed saturated, so no correction came for 9 to 25 s.
On 40 uneven machines the on-sale made 464 moves where 104 suffice, and [the stadium](time-breakdown.md) 295 for 120.

## Where the time to the plan went

One traced run each, in seconds after the step:

| Event | Load reports only | With inflows |
|---|---|---|
| The first report of the step is executed on its shard | 0.69, on the hot shard | About 0.35, on the senders |
| It is executed on shard 0 | 0.90 | 0.47 |
| The planner has read it | 1.05 | 0.68 |
| The planner decides | 1.57, on a second report | 0.93, at an excess of 8,000 |
| The plan's ledger time | 1.6 | 0.9 |

The hot shard's reports came every 0.7 s instead of 0.5, and left it 0.25 to 0.35 s after their ledger time, since its commits were already large. The first refusal
reached the planner after 1.57 s: it waited for its validator's interval, and then for its shard's.

| Option | Verdict |
|---|---|
| A shorter report interval | Four times the reports at all times, with twice the noise. Not built. |
| The hot shard reports early after a surge | It saves the interval, but still depends on how saturated that shard is. Not built. |
| Earlier reports of refusals | They start only once the windows are full. In a short report most buckets have no refusal at f+1 validators, so the clamp removes them. |
| The planner polls validators | The plan check would not see the load, and would reject the plan. Not built. |
| **Each commit reports what it has sent to a hot shard** | Chosen. The receipts are verified and executed, the senders are not saturated, and an even load sends nothing. |

Shard 0 sums the costs of the last interval, and does not extrapolate a rate. So a load is never more than work that was really sent, and has the noise of an ordinary report.
Refusals amplify it by the same factor of at most 4 as before. They are clamped as one total per validator, which needs no agreement on buckets.

The evidence for a step is unchanged: a cost of 8,000 above the mean. A flood must therefore pay for as many requests as before, but it may now send them within 0.3 s.
Waiting for that much takes about 0.3 s of the 0.9, and the three commits and the read take the rest.

Inflows exposed a weakness of the test for a changed distribution. It compared each view with the newest averages, which had already absorbed the step's first views, and it needs several requests per bucket.
In two of five recorded runs it never fired, so the plan waited for the slower rule. It now compares with the averages of 1 to 2 s before, and a shift of most of the load to hot buckets suffices.

## The size of the step

No early report has it: it covers a part of its interval, a saturated shard executes its capacity, and a checkout's confirmations come seconds later. But an even division of the
hot buckets is right at any size. The old plan missed it in three ways. The saturated source executed less for its own wallets, and so seemed to have room. Moving the highest
reports first left those that were low by chance. And the tolerance of 3% applied to the whole load.

| Hot buckets left on the source by the first plan, in the model | 4 shards (32 is even) | 6 (21) | 16 (8) |
|---|---|---|---|
| Before | 56 to 66 | 29 to 44 | 11 to 51 |
| Ordinary buckets count alike, and hot ones are shrunk to their mean | 38 to 40 | 24 to 30 | 12 to 29 |
| And hot ones count three times | 35 | 21 to 23 | 10 to 15 |
| **Four times** | 34 | 20 to 23 | 10 to 14 |

On real processes the first plan moved 86 buckets before, and 103 with this change alone. The worst p99 fell from 25 and 36 s to 11.1 s, with moves as slow as before.
With inflows it moved 105, 21 to each shard.

With few requests per bucket, many hot buckets were below the limit that rules out chance, and stayed: through a gateway, first plans moved 49 to 90 of 102. Once a step is certain, its limit is a third of the median hot bucket.
In the model, at four requests per bucket and report, the plan grew from 63 buckets to 86. On 32 shards, a sale on all 128 buckets of one left 16 of them there instead of 4, since none was hot by that shard's own level; the others' level now applies then. A plan may also be completed in an overload now, until its first move switches.

**The price** is about 11 more moves for a step that was measured in full: 115 instead of 104 at the on-sale's size. A ramp that has outrun its plans gets no margin. With it, the source ended cold and
one run of the model needed 146 moves.

## Slow shards

The model now has shards of unequal capacity that stall, and clients that resend 1 or 2.5 times. It showed three causes:

- Other shards refuse requests to all buckets of a slow shard. That was the very sign of a sale that fills a shard, so its level was not equalized, and refusals raised it up to fourfold.
- Levels were equalized only during refusals. A shard that caught up after a stall looked like a step.
- On 16 shards an ordinary bucket has over 0.1% of its shard's load, so once a shard looked hot, hundreds were worth moving.

| Moves in the model, six seeds each | Before | Now |
|---|---|---|
| Even demand, 4 and 16 shards | 21 to 3,066 | 0 |
| The on-sale at 300,000/s | 262 to 4,077 | 99 to 103 |
| The stadium's tour | 177 to 1,941 | 117 to 120 |

Fixing those left 100 to 120 moves for the on-sale, up to 69 of them at once, and 117 to 135 for the tour. Resends still made the hot buckets of a stalled shard look hotter.
During refusals a hot bucket now counts with at most 1.25 times its average, unless it has tripled. The largest plan of the ramp has 21 buckets. The price is that a real rise of less than threefold takes several seconds to count.

On real processes, a ramp at 34,000/s ran with a busy loop on one shard's CPU. None of its 84 moves left that shard, but 6 went to it, and took 22 s. A shard for which the others keep refusing now gets no buckets, and a second run had 81 moves, none to or from it.

On 70 machines the stadium's first plan moved 114 buckets, 1.7 s after the step, and no other followed. With the site loss it came after 2.5 s. But 37 s after the load had ended, 128 buckets left a slow shard that still worked off its backlog,
at over 3 times the level of the idle others. The model repeated that with 1,205 moves. The limit for resends now follows the peak of the median level, and the model makes none. The cluster was not run again for it.

Wrong guesses:

- Excluding a destination after a single stall. It then missed its share of a sale for good, and later plans made up for that: 148 moves instead of 125.
- Scaling a shard's hot buckets down with its level in every case. A shard that is the first to report a general rise then hid its step until the others had reported, which delayed a real plan by 0.2 s.
- Assuming that every shard always owes 1 s of work removed two false plans, but delayed a ramp's first plan, and its peak rose from 1.20 to 1.32. Both false plans were in the planner's first 5 s, so only those are exempt now.
- Always equalizing levels, without an account of owed work, would hide a sale on all buckets of a shard and a ramp's first half. Not built.
- Reserving room on the fee account's shard. A fee takes about 2 µs per replica and a request 42, so its cost of 1 overstates it. The planner divides it by 4, and never moves that bucket. A step's first plan [does need room](../bugs/step-plan-ignored-its-fees.md), at that lower weight.

## What remains

The goal was a plan within 1 s. These are the ledger times of the first plan, one run each:

| Build | Seconds after the step | Buckets |
|---|---|---|
| Before | 1.7 | 86 |
| Even division | 1.6 | 103 |
| Inflows | 0.9 | 105 |
| Inflows, with the sale on shard 0 | 1.6; 0.2 s less in a replay of its views with the later fixes | 105 |
| With the validators' limit for a hot shard | 1.5 | 105 |
| The same with all fixes | 1.3 and 1.3 | 105 |
| The same through a gateway | 2.0 and 2.2 | 101 and 102 |

- The limit for a hot shard admits about 5,000 requests/s at first, and its refusals reach shard 0 only after about 1.1 s. So the evidence of 8,000 takes 0.3 to 0.4 s longer to arrive.
- A small step waits for its evidence. At 6,000 checkouts/s through a gateway, with committees of 10 and a round trip of 100 ms, the planner saw the step after 1.3 s.
  Its excess of about 9,000/s is that of a burst which must cause no plan if it ends after a second.
- A sale on all buckets of a shard is not relieved during an overload while its demand is below 3 times the ordinary level and the shard [provably executes](../bugs/small-sale-hidden-by-overload.md) less than 1.5 times that level. It looks like a slow shard with resends.
- On 32 shared CPUs, `bots.toml` at half its rate made 101 to 374 moves for a promoter with 8 accounts, against 7 to 180 in 0.2.0. Its worst p99 was 1.5 to 1.7 s, against 1.1 to 1.3 s. That was before the last change for slow shards.
  After it, 4 shards of 4 on 8 CPUs made 7 and 8 moves in 15 s, at 0.15 and 0.4 times the rate. The cause is unknown, and these smaller runs do not show that it is gone.
- Networks on protocol 5, and those of two shards, plan after two load reports.
