# When the planner acts, and what it moves

**Problem.** The planner must spread a step in load within 5 s, yet every move costs a snapshot, an epoch and a short
unavailability, so it must ignore noise and must not oscillate. Reports arrive once per second, each shard at its own
phase, and one bucket's count is small enough that Poisson noise is about a fifth of it.

**Choice.** A shard must exceed 1.25 times the mean in two consecutive reports, and is then brought down to 1.05 in one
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

## Cases that shaped the control state

- **A bucket that has just moved looks cold.** Its new owner's first report covers time before the activation, so the
  planner would send that shard more. The control state keeps the old cost for two intervals.
- **A shard that is down looks idle,** and would be the best destination. A shard without load is ignored while most
  others have load.
- **The global peak may be one bucket that no move helps.** If every plan had to lower that peak, a second hot shard would
  never be relieved. The check uses the peak among the shards that a plan touches.
- **Anyone can replay old plans,** and enough of them would push every real verdict out of a single bounded list. Stale
  verdicts have a quota of their own.
