# A window follows a step within a few round trips

## Problem

In the first runs of `stadium.toml` [on separate machines](time-breakdown.md), at half its rates, the unannounced tour had a p99 of 20 s. Its shard was offered 45,000 requests/s, and in
the first 3 s executed 15,000 to 18,000 entries/s, on machines that were 50 to 70% busy. The senders' shards refused the rest as `channel_backlog`.

Each validator has a [window](flow-control.md) per channel. On 16 shards of 10 it starts at 64 requests, and grew only by the ratio of its target latency to the actual one: by at most a half per
period. A site was down in that run, so commits were slower than their base, and that ratio was near 1. The earlier tests had stepped only beyond the capacity, where growth does not matter.

## Options

In the simulator, 4 shards of 4 at a round trip of 100 ms get 15,000 payments/s for one account, for 10 s, after 9 s with 800 others per second. That is well within their capacity.
The second column adds 50 ms to every fsync 6 s before the step. The last is the p99 of the other payments while an account gets twice the capacity of slow cores. One deterministic run each:

| A timely completion adds | Worst p99 of a second, ms | With slower commits | Others' worst p99 under overload |
|---|---|---|---|
| No slot, as before | 6,291 | Unfinished after 14 s | 960 |
| 1 slot | 2,693 | 5,749 | 955 |
| **2 slots** | 1,965 | 4,334 | 944 |
| 4 slots | 1,641 | 3,199 | 979 |

A window that has not been full for three periods notes its mean latency. Once it is full, each completion within that latency plus half of the slack adds two slots, until a period's mean is
above that limit. The reference is the recent latency and not the base, so it also works after commits have become slower.

We chose 2, although 4 is faster here. The window overshoots the capacity by its growth in one round trip, and the simulated overloads are too small to show what a factor of five does to a block.
A larger initial window had [delayed other payments](flow-control.md#what-failed), because it applies without any evidence of spare capacity.
Gateways' windows and the lanes of busy senders have no slow start, since they exist to hold floods back.

## Question for separate machines

Does it shorten the tour's p99 on 16 shards of 10, where one machine has too few cores for the step? The tour alone, without gateways, needs 52 machines.
