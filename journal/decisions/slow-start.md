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

## On separate machines

The question was whether it shortens the tour's p99 on 16 shards of 10, where one machine has too few cores for the step. We ran the stadium's first phase and its tour, without gateways or a site loss,
on 53 [machines](time-breakdown.md#machines). One executable, `38effc5f` without LTO, had a temporary switch, and the runs alternated. Every check passed with nothing unresolved.

| Tour requests/s | Slow start | Entries/s on the tour's shard in its second second | p90 of the first 20 s, ms | Worst-window p99 | The same for `background` |
|---|---|---|---|---|---|
| 22,500 | Off | 16,000 | 1,130 | 3,201 | 1,000 |
| | On | 26,000 | 964 | **1,533** | 1,196 |
| 45,000 | Off | 26,000; 31,000; 29,000 | 2,866; 2,446; 2,305 | 5,667; 5,431; 5,143 | 2,835; 2,021; 1,960 |
| | On | 42,000; 46,000; 32,000 | 2,982; 1,491; 2,215 | **7,328**; 3,565; **7,798** | 2,205; 1,406; 2,191 |

**It halves the p99 of a step within the capacity, in one pair of runs, and does not help beyond it.** At 45,000/s the shard needs about 48,000 entries/s, and these machines sustain about 40,000 while they export
buckets. The windows then overshoot, and commits took up to 1.1 s. Two of three runs had a worse tail than any without the slow start. In the first, the planner moved 60 buckets instead of 118,
and the rest 12 s later; in the third, the longest move took 14.9 s instead of 9.8.

We kept it, because a step within the capacity has no other remedy, while one beyond it waits for its moves either way. A growth of 1 was not tried on these machines.
