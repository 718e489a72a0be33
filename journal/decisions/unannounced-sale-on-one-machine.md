# The changes for an unannounced sale, against 0.2.0 on one machine

## Method

Release builds of `8094d70` (0.2.0) and of the new code ran alternately, three times each and the old one first, on an otherwise idle machine with 32 AMD EPYC vCPUs without AVX-512.
The first series had `6f20135d`. The second had `1e028a1e`, with one added line that gives the benchmark's archiver a metrics address. [docs/performance.md](../../docs/performance.md) has the workloads.
Every check passed with nothing unresolved. Figures are in the order of the runs, and latencies are the worst window's p99 in ms.

## The unannounced sale

The scenario's rates suit CPUs with AVX-512 IFMA, and saturate these. With the promoter spread beforehand, 0.2.0 had 15,770 ms at the full rate and 7,444 at 0.8 of it; through a gateway, 17,230 and 17,990.
So the runs have 0.65 of the rates. **That is a lighter load than the one that the goal of 4 s is for:** 0.2.0 does not collapse under it, except through the gateway.

| Case | Figure | `8094d70` | `1e028a1e` |
|---|---|---|---|
| Direct | Latency | 3,271, 3,279, 3,399 | 885, 783, 794 |
| | Unrelated transfers | 2,329, 1,825, 2,355 | 652, 585, 598 |
| | Longest move, s | 9.3, 8.5, 9.9 | 1.6, 1.8, 1.8 |
| Spread beforehand | Latency | 1,104, 1,004, 1,029 | 832, 768, 798 |
| Validators killed | Latency | 904, 1,102, 798 | 803, 867, 741 |
| | Longest move, s | 5.3, 4.0, 3.9 | 2.0, 2.2, 2.1 |
| Through a gateway | Latency | 12,690, 11,590, 7,061 | 2,946, 2,177, 2,665 |
| | Lost holds | 1,177, 748, 322 | 0, 0, 0 |
| | Longest move, s | 20.1, 22.4, 15.8 | 4.8, 4.3, 5.4 |
| | p99 of the sixth second after the sale, s | 1.7, 1.8, 1.1 | 1.0, 1.0, 1.0 |

No other case lost a hold. Through the gateway, the longest move misses the goal of 3 s.

These runs do not show the goal of the earlier p99 within 5 s after an overload. In the direct case the p99 per second was 0.35 s before the sale, and 0.5 s in the sixth second after it,
in both builds and also with the promoter spread. Through the gateway it was 0.8 s before. No run continued longer.

## Other workloads: the first window is worse

| Workload | Figure | `8094d70`, first series | `6f20135d` | `8094d70`, second series | `1e028a1e` |
|---|---|---|---|---|---|
| Sudden sale | Latency | 914, 891, 983 | **1,561, 1,716, 1,629** | 1,046, 937, 1,179 | **1,935, 1,907, 1,661** |
| | Unrelated transfers | 580, 560, 588 | **952, 1,017, 987** | 616, 575, 579 | **1,045, 1,020, 1,003** |
| | Refusals, thousands | 32, 30, 34 | 28, 32, 26 | 38, 36, 39 | 61, 50, 48 |
| | CPU per request, µs | 381, 362, 364 | 355, 370, 373 | 386, 379, 386 | 396, 400, 391 |
| Bots | Latency | 1,220, 1,052, 1,343 | **1,665, 1,489, 1,473** | 1,104 (one run) | **2,113, 1,766, 1,956** |
| | Buckets moved | 180, 7, 7 | **374, 143, 101** | 7 | **503, 128, 171** |
| | Seats sold to fans, thousands | 19.0, 19.2, 19.2 | 19.2, 19.6, 20.4 | 18.8 | 19.4, 19.9, 19.7 |
| Oversubscribed | Latency | 702, 753, 752 | **882, 760, 890** | | |
| | Unrelated transfers | 671, 724, 705 | 963, 693, 908 | | |
| | Seats sold to fans, thousands | 133.0, 132.8, 133.3 | 129.7, 130.1, 129.9 | | |
| | Seats sold to bots, thousands | 18.5, 18.4, 18.3 | 20.0, 19.9, 20.1 | | |
| On-sale | Latency | | | 673, 788, 687 | **806, 828, 873** |
| | p50 | | | 398, 404, 403 | 406, 402, 405 |
| | CPU per request, µs | | | 606, 611, 608 | 623, 600, 596 |
| | Highest I/O pressure, % | | | 23, 23, 25 | 57, 44, 68 |
| | Requests sent late | | | 2,161, 3,028, 1,824 | 7,922, 14, 90 |
| | Highest recovery lag, s | | | No such metric | 7.4, 7.5, 7.4 |

In the sudden sale and with bots, the loss is in the window of the step; later windows are alike. The sudden sale's CPUs are shared and at most 83% busy, so a move adds no capacity there.
The new planner moves about 105 buckets within two seconds, and the old one about 94 in two to four groups. These runs do not separate that from the [limit for a hot shard](hot-shard-limit.md), which was doubled afterwards.
The bots' promoter has only 8 accounts; [the last series](#the-cause) shows why hundreds of buckets move. The two slower oversubscribed runs had up to 6% and 3% of stolen CPU time in a second.

## With the doubled limit

`5607f08d` ran the sudden sale three times, without the old build in between. **The doubled limit did not help:** the latency was 1,666, 2,052 and 1,854, and 963, 1,060 and 903 for unrelated transfers.
Each run had 105 moves and 56,000 to 64,000 refusals. Later windows had 706 to 1,097 ms, and I/O pressure reached 19 to 40%.

## The cause

One executable with switches ran each variant three times, alternately with `8094d70`. The phases were 3, 10 and 1 s for the sudden sale, and 3 and 12 s for the bots. The second series is a later run on `b09b3575`.

| Variant | Sudden sale | The same, second series | Bots | Buckets moved with bots |
|---|---|---|---|---|
| `8094d70` | 1,047, 960, 872 | 1,024, 1,006, 951 | 1,185, 1,025, 1,076 | 6, 7, 7 |
| `77bc56e0` | 1,676, 1,583, 1,626 | | 1,321, 1,429, 1,794 | 26, 389, 370 |
| **No limit for a hot shard** | **1,212, 1,071, 1,138** | | **1,213, 1,126, 1,169** | 6, 64, 68 |
| The same without the plan for the whole step | 1,284, 1,141, 1,104 | | | |
| The limit, without a planner | 2,068, 1,472, 1,539 | | | |
| An initial size of 3 | | 1,871, 2,329, 2,025 | | |
| An initial size of 4 | 1,596, 1,139, 1,165 | 1,251, 2,140, 1,953 | 1,484, 1,548, 1,446 (second series) | 219, 201, 6 |
| The same, with a target of at least the other shards' latency | 1,612, 1,312, 1,281 | | | |

**The limit causes about three quarters of the regression, and the larger plan nothing measurable.** Our reading: at ten times the load, this shard's median latency rises from about 400 to 570 ms although it keeps up. The limit's
target is 1.5 times the latency before the step, so it stops growing near the demand, and the requests that it has refused in its first round trips wait until the moves end. A larger initial size helped in only some runs.

We kept the limit as it is. Without it, a step beyond the capacity [took 4.8 s instead of 2.4 to 3.1](hot-shard-limit.md#what-it-gains), with moves twice as long. A limit that grows for as long as the throughput does might have both gains; we have not built it.

With bots, the extra moves do not cause the latency: a run with 6 moves had 1,446 ms. A trace of the plans shows their cause. The 2,000 bots raise about a third of every shard's buckets to a cost of 150 to 500, against an ordinary limit of 40, so
these count as hot. The seller's 8 buckets cost 7,000 to 50,000 and are still rising, and plans level them with 40 to 120 of the bots' buckets each.

## After the planner's fixes

`c14a14a9` leaves [the bots' buckets](../bugs/planner-moved-buckets-of-bots.md) alone. Only the bots' runs alternated with `8094d70`. Every check passed, and no hold was lost.

| Workload | `8094d70` | `c14a14a9` | Moves |
|---|---|---|---|
| Bots | 2,544, 1,131, 1,147 | 1,371, 1,411, 1,311 | 6, 6 and 7 buckets |
| Sudden sale | | 1,883, 2,183, 1,820 | 103 buckets |
| Unannounced sale at 0.65 of the rate, on 8 CPUs | | 687, 696, 746 | At most 1.7 s |
| The same through a gateway | | 1,585, 2,031, 2,189 | At most 4.2 s |

## The manual's figures for 0.2.0

[protocol-5-cost.md](protocol-5-cost.md) has the runs of `ec28f18a` that these replace. Their on-sale had 1,009 to 1,647 ms, against 673 to 788 for `8094d70` here, so only figures of one series are comparable.
