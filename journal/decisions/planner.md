# When the planner acts, and what it moves

**Problem.** The planner must spread a step in load within 5 s, yet every move costs a snapshot, an epoch and a short
unavailability, so it must ignore noise and must not oscillate. Reports arrive once per second, each shard at its own
phase, and one bucket's count is small enough that Poisson noise is about a fifth of it.

**First choice.** A shard must exceed 1.25 times the mean in two consecutive reports, and is then brought down to 1.05 in one
plan. The amounts come from the newest report, so the plan passes the control state's check, which sees the same numbers.
Only the order of the buckets uses a moving average.

Two alternatives were rejected by reasoning and not built. Acting on the moving average alone delays the reaction by its
time constant and then underestimates the step, which needs a second plan. Ranking by the newest report alone picks
buckets for their noise.

Measured in the model of `crates/planner/tests/planner` (real control state, Poisson reports, moves that take 1.5 s):

| Load | Result |
|---|---|
| Even, from 0 to 240,000 cost/s, for 120 s | No plan |
| A burst within one report | No plan |
| Step on 32 buckets, 4 shards | Peak from 1.62 to 1.11 times the mean within 5 s, with 19 moves |
| Step on 128 buckets, 16 shards | Peak from 3.13 to 1.08 within 5 s, with 97 moves; none in the next 120 s, during which the sale ends |
| Ramp over 120 s on 128 buckets, 16 shards | 4 plans, 90 moves, all of the promoter's buckets; the peak stays at or below 1.31 |

On real processes, `on-sale-small.toml` caused 19 moves.

## Small plans for ramps

In the on-sale each plan moved about 30 buckets to 15 shards at once, and those windows had the worst latency. A ramp needs no such
plan. The planner now compares a shard with its own last 5 s: a step gets one large plan, and a slow rise gets one plan at a time
that removes 5% of the load, to one destination. The trigger fell from 1.25 to 1.1, because small plans need an earlier start.

| In the model | Before | After |
|---|---|---|
| Ramp over 120 s | 4 plans, 90 moves, peak 1.31 | 15 plans of at most 10 buckets, 94 moves, peak 1.33 |
| Step, 16 shards | Peak 1.08 after 5 s, 97 moves | 1.04, 99 moves |
| Step, 4 shards | 1.11, 19 moves | 1.03, 22 moves |

The price is one snapshot of the source per plan. The effect on the on-sale was not measured apart from other changes.

A wrong guess: confirming a step by counting reports instead of time was expected to save 0.5 s. On `rebalance-step.toml` the plan
was accepted 3.6 s after the step before (one run), and 3.4 to 3.6 s after it with the change. The first report after the step
probably covers too little of it, so that the excess of 1.5 s needs a third. The rule stayed because it is simpler.

Reports now come every 500 ms, and a step needs three. [move-latency.md](move-latency.md) has the effect.

## The cost of a hop

After balancing `rebalance-gain.toml`, the promoter's first shard still had about 17% more entries and 7% more CPU time than the others. A sale counted
as one receipt, like a credit, although it also loads seats and emits a delivery. A hop now costs 1 more for each receipt that it emits. The plan grew from 88
buckets to 97, and that shard's excess fell to 3% of the entries and 5% of the CPU time (one run).

## What a planner can gain

The hot shard of `rebalance-gain.toml` has 2.2 times the mean load, and a balanced one about 1.05. So a gain of 2x needs a latency that stays flat until saturation,
and it does not. With ten validators on three CPUs, they all verify and execute at the same moment, and queue for the CPUs.

We suspected moves on a saturated source, a late planner, and the generator. The trace ruled out all three: the only plan is finished 5 s into the run, at
10,000/s, and the generator's CPUs are under 40% busy. The p99 rose steadily instead, from 690 ms at 10,000/s to 1,000 ms at 78,000/s and 60% CPU, with a spike at
[each flush](move-latency.md#staggered-flushes). A purchase pays that rise on three hops. In the fixed layout it pays it on one, and the other shards are nearly idle.

Sending votes before execution lowered the median time to a first certificate from 315 to 266 ms and from 311 to 269 ms, on two machines with two shards each. It and the
prefault fix also help the fixed layout, so the rates rose and the ratio did not. Alternating on Zen 3, the interpolated rate with a p99 of 1 s went from 48,000,
52,000 and 53,000 to 52,000, 60,000 and 58,000 with the planner. At 81,000/s two of the three old runs were better, 1,565 and 1,853 ms against 2,077 and 2,182; the
new code uses 6 to 10% more CPU time per request. [The figures](earlier-measurements.md#rebalancing) are a miss of the 2x target.

## Cases that shaped the control state

- **A bucket that has just moved looks cold.** Its new owner's first report covers time before the activation, so the
  planner would send that shard more. The control state keeps the old cost for two intervals.
- **A shard that is down looks idle,** and would be the best destination. A shard without load is ignored while most
  others have load.
- **The global peak may be one bucket that no move helps.** If every plan had to lower that peak, a second hot shard would
  never be relieved. The check uses the peak among the shards that a plan touches.
- **Anyone can replay old plans,** and enough of them would push every real verdict out of a single bounded list. Stale
  verdicts have a quota of their own.

## Relief against the cost of a move

One hot account made the planner move 500 to 780 other buckets. Each plan passed the 5% test, but each move in it removed 0.04% of the shard's load.

| Rule | Moves in the model: 2, 4, 8 and 16 shards | Real processes, 4 shards of 4 validators, 5,000/s |
|---|---|---|
| None | 429, 913, 507, 252 | 672 |
| A move must remove 0.1% of the source's load, or 1.25 average buckets | 0 | 205 |
| And a score above the shard's median counts only beyond 2.5 standard deviations | 0 | 0 |

A share of the source alone would never relieve a shard whose 1,024 buckets are all hot, hence the comparison with the average bucket. The second row was a
wrong guess: the model ran at 25,000/s only, and at a bucket's one request per second the planner selected noise. Subtracting the noise from every
bucket failed too, since it kept 255 neighbors of 0.11% each in place. Only selected maxima are biased.

The price is relief that is forgone: on `hot-account.toml` the hot shard stays at about 1.75 times the mean. At 5,000/s the worst p99 was 483 ms with 672 moves and 474 with 205.

## Planning a step on its first report

Noise allows it: a step to 40% is about 70 standard deviations. The wait was for two other things. A shard that catches up, and one that reports a rise of all traffic
first, look as hot; but their buckets keep their proportions, which a chi-squared test sees in one report. Without that test both cause plans in the model. A burst cannot
be told from a step, so the planner waits until the excess has cost about 2,700 requests. That figure is a judgment, and a large burst of one second now moves buckets.

`rebalance-step.toml` with committees of 4 and a million wallets, alternating, on 32 shared cores with a load average of 25 to 70:

| Seconds after the step | 0.1.0 | Now |
|---|---|---|
| First plan accepted | 2.04, 2.49, 2.00 | 1.27, 1.23, 1.50 |
| Last move finished | 3.9, 7.3, 4.7 | 3.2, 4.8, 4.2 |

The target of 3 s is missed. What remains before the plan is one report interval and the hops of the purchase, the report and the plan.

## Stalled moves

The timeout was in ledger time, which stops on an idle network, and assumed 10 MiB/s, so a slower copy was aborted for good. Progress is not in the control state, since that
would need consensus on byte counts. The planner reads a counter in the validators' status instead. Requiring f+1 validators to report progress would abort a move that waits for one slow
honest validator, so at first one sufficed. Then one faulty validator could block an abort for good. The two cases give the same reports, so progress without f+1 reporters now counts for
4 timeouts: a liar delays the first abort from 21 s to 81 s, and a slow validator gets twice as long with each attempt.

[planner-demand.md](planner-demand.md) replaces planning on the first report.
