# Protocol 5 against the previous release, and the goals that it misses

## Method

`0979c1c` and `ec28f18a` ran alternately, three times each and the old one first, on an otherwise idle machine with 32 AMD EPYC vCPUs without AVX-512. Each run had the four shortened workloads of
[docs/performance.md](../../docs/performance.md), with the data on the disk. Every check passed with nothing unresolved. The figures are in the order of the runs, and are the gain of all changes together.

| Workload | Figure | `0979c1c` | `ec28f18a` |
|---|---|---|---|
| On-sale at half its rate, 40 s | Validator CPU per request, µs | 747, 737, 745 | 532, 550, 543 |
| | Disk writes per request, kB | 9.2, 9.2, 9.3 | 8.6, 8.8, 8.7 |
| | p50, ms | 482, 468, 471 | 456, 416, 434 |
| | Worst window's p99, ms | 934, 979, 955 | **1,647, 1,009, 1,480** |
| | Highest I/O pressure in a second, % | 57, 38, 54 | 99, 50, 97 |
| Sudden sale at half its rate, 26 s | Validator CPU per request, µs | 441, 420, 452 | 337, 360, 360 |
| | p50, ms | 524, 517, 562 | 547, 564, 566 |
| | Worst window's p99, ms | 722, 777, 1,020 | **934, 988, 970** |
| One committee of 10 | Settled in the best 2 s, thousands/s | 101, 95, 100 | 141, 141, 135 |
| | Validator CPU per request, µs | 215, 224, 224 | 164, 163, 165 |
| One committee of 4 | Settled in the best 2 s, thousands/s | 104, 94, 100 | 258, 228, 266 |
| | Validator CPU per request, µs | 78, 82, 82 | 67, 75, 70 |

CPU time and throughput have improved. **The worst window of the on-sale was worse in all three pairs, and that of the sudden sale in two.** The on-sale's two slow runs had seconds of nearly full I/O pressure, 10 to 15 s
into the load. We did not find what was written then. Each followed a run of the old build, so the disk's [burst allowance](disk-contention.md) may have been used up; but the old build's later runs followed a run too.

## What stands in the way

| Goal | Result | Limit, and the measurement that shows it |
|---|---|---|
| On-sale on 40 machines: 480 ms, and 380 ms until decided | See [docs/scaling.md](../../docs/scaling.md) | Rounds took 77 to 94 ms instead of 50 [on those machines](time-breakdown.md) |
| The same at 300,000/s: 700 ms | Saturated | The validators' CPUs, in the same runs |
| On-sale on one machine without AVX-512: 900 ms | Missed even at half the rate | The disk. The full rate writes over 410 MB/s, and the device sustains 300 to 400. [From 50 s on](turn-pacing.md#the-full-on-sale), I/O pressure is above 60% while the CPUs are up to 30% idle. |
| Half the CPU time per request | 27% less at half the rate; 4% less in [one pair](turn-pacing.md#the-full-on-sale) at the full rate | No single cost. In a profile of an oversubscribed sale with AVX-512, on committees of 4, signatures take over a quarter, and no other function has over 2%. |
| 4.8 kB of writes per request | 5% less at half the rate; 7.5 kB at the full rate | Ten copies of incompressible signatures, keys and ids. [All options that keep the protocol](disk-writes.md#not-built) would leave about 6 kB. |
| 300,000/s on 10 validators for 30 s | A peak of 141,000/s | Signatures: four verifications of [18 µs](execution-thread.md#real-processes) need 22 CPUs at that rate, of 20. Not run with AVX-512. |
| 500,000/s on 4 validators | A peak of 266,000/s | Two verifications need 18 of the 20 CPUs. Not run with AVX-512. |
| Sudden sale: 1 s | Met at half the rate; not run at the full rate | At 8.5 kB per request, the full rate would write twice what this disk sustains. |

Not compared: `hot-shard-loss`, `byzantine-collude`, `aged-on-sale` and an idle network.

## The manual's figures for protocol 3

They are from `fe9eb84` on 32 AMD EPYC vCPUs with AVX-512 IFMA, and from `5e59a37` on the machine without it. A validator then wrote only some of its blocks.

### The on-sale

`on-sale.toml`: 160 validators, 30 million wallets, 60,000 requests/s for 180 s, an emulated 50 ms round trip, 0.5% loss, and 2 withholding
validators per committee. It needs about 55 GB of disk and 80 GB of memory. Two consecutive runs:

| Figure | Result | Goal |
|---|---|---|
| **Worst-window p99 of all writes** | **593 and 509 ms** | 750 |
| p50 of a transfer / a purchase | 316 / 459, and 294 / 429 ms | |
| Unresolved, of 10.8 million | 0 | 0 |
| Validator CPU time per request | **321 and 286 µs** | 200 |
| Disk writes per request | **6.9 and 7.0 kB** | 4.5 |
| Buckets moved, and the longest unavailability | 103 and 107; 206 ms | |
| Most resident memory of a validator | 508 MiB | |

Validators use 17 to 19 cores, and write about 410 MB/s. [journal/decisions/cpu-per-request.md](cpu-per-request.md) and
[journal/decisions/disk-writes.md](disk-writes.md) show where the time and the bytes go.

### One committee

`one-committee-peak.toml` raises the rate of transfers to 600,000/s on 10 validators with 20 CPUs and no delay. One run:

| Figure | Result | Goal |
|---|---|---|
| Highest offered rate with a window's p99 under 1 s | 169,000/s, at 925 ms | 300,000/s for 60 s |
| Settled in the best window, under overload | 223,000/s. Of all requests of the ramp, 3% timed out. | |
| Validator CPU time per request | 94 µs | |

### Bots

In `bots.toml`, bots offer 450,000 purchases/s beside 15,000 requests/s of fans. In one run on the machine without AVX-512, the fans' worst-window p99 was 839 ms, and none was unresolved.
