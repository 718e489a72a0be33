# One rule for flow control

## Problem

Validators shed load at fixed thresholds: 600 ms for a pending request, and 16 MiB for a channel. The first refuses most of the load when a
healthy commit takes longer. The second lets one hot account queue many seconds of work.

## The window

`crates/flow` sizes a window as `min_size + drain rate * (base latency + slack)`. Many windows share one shard, which decides the details.

| Option, compared on paper | Verdict |
|---|---|
| Drain rate times target latency alone | The window with the highest base latency takes the whole shard |
| **The same, plus `min_size`** | Competing windows converge to similar rates |
| The base rises whenever a window is at its floor | Each takes the others' load for its base, so the latency escalates |
| **The base rises only in a probe, at multiples of 2 s of the wall clock** | Competing windows drain together |

In the model of `crates/flow/tests/flow.rs`, four windows keep over 96% of the capacity at 2 and 5 times that load, with latencies under 450 ms
from a base of 150 ms.

## A first use in validators and clients, which failed

The experiment gave each validator a window for its pending requests and one per channel, and pushed acknowledgements. Clients got a retry budget,
send queues per destination, and a window for their backlog. **It was not adopted: validators and the Rust client keep the fixed thresholds.**

Three alternating runs of each build on 32 AMD EPYC vCPUs, with the four workloads side by side on disjoint CPUs. The changes were not measured one by one.

| Workload | Figure | `0979c1c` | With the windows |
|---|---|---|---|
| 95,000/s for 20 s, 90% to one account; 4 shards of 4, one CPU each | Settled/s | 28,776; 46,109; 40,282 | 29,893; 31,091; 25,828 |
| | Timed out | 65,511; 0; 773 | 0; 23,479; 55,341 |
| | Resends | 933,719; 319,390; 476,317 | 250,067; 269,206; 258,599 |
| | Refusals | 200,589; 130,748; 159,861 | 702,970; 710,769; 809,657 |
| A promoter steps to 70% of 45,000/s; the same network | Worst p99, s | 47; 25; 35 | 35; 37; 37 |
| | Longest move, s | 10; 10; 14 | 15; 20; 17 |
| 25,000/s on 10 validators, 3 down and one with a 200 ms fsync | Settled/s | 9,994; 8,756; 5,320 | 11,337; 12,547; 7,600 |
| 22,800/s, with 76,000/s for 20 s; 2 shards of 7, one CPU each | Timed out | 990,610; 649,824; 845,579 | 882,320; 991,609; 1,000,075 |

The second and fourth workloads saturated these CPUs before their overload began, so they say little about recovery.

**The model was a poor guide.** It regains 90% of its goodput within 10 s of slower rounds. The real committee fell to about 3,000/s, and had at most
13,000/s after 15 to 20 s. The model has no clients, and its rounds overlap work and delay perfectly.

Untested explanations:

- A client's send queue grows by only an eighth per round trip, so it stays small after a validator's probe has refused most of its calls.
- On a shared CPU, a slack of 200 ms leaves the batches too small for the full throughput.
- The fourfold refusals and the pushed acknowledgements take CPU time from a saturated shard.
