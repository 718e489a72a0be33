# What the fixes since protocol 3 cost the on-sale

`mojave bench workloads/on-sale.toml` ran three times per commit, alternating, on an AMD EPYC with 32 vCPUs, no AVX-512 IFMA, 128 GiB and one virtual disk, which all 160 validators share.
Every check passed, and no request was unresolved. Each cell has the median and the range.

| With `--rate-scale 0.5` | `b705c03` | `d1d98c8` |
|---|---|---|
| Worst-window p99, ms | 887 (748 to 1,068) | 1,237 (1,226 to 1,362) |
| Overall p99, ms | 630 (626 to 634) | 851 (849 to 921) |
| p50 of a transfer, ms | 355 (354 to 368) | 456 (449 to 458) |
| p50 of a purchase, ms | 517 (512 to 524) | 692 (671 to 692) |
| Validator CPU time per request, µs | 683 (671 to 687) | 721 (720 to 726) |
| Disk writes, GB | 43.6 (43.3 to 43.7) | 50.7 (50.6 to 51.0) |

The latencies part about 20 s after two validators per committee start to withhold, when the [prepare phase](../bugs/lagging-survivor-loses-blocks.md) is due. The worst windows of `d1d98c8` had an I/O pressure of 57 to 75%.

| At the full rate, which saturates the machine | `b705c03` | `6e798aa`, before the prepare phase |
|---|---|---|
| Worst-window p99, s | 4.2 (3.2 to 4.5) | 17.1 (5.9 to 17.7) |
| Overall p99, s | 3.1 (2.2 to 3.1) | 8.9 (4.3 to 12.4) |
| Refusals as `overloaded` | 32,000 (4,000 to 42,000) | 1,216,000 (235,000 to 1,333,000) |
| Validator CPU time per request, µs | 385 (380 to 388) | 373 (365 to 373) |
| Disk writes, GB | 67.9 (67.9 to 68.2) | 75.7 (75.2 to 76.6) |
| Peak size on disk, GB | 45 (45 to 45) | 54 (51 to 57) |

No fix was isolated. The further writes are those of [storing every block](../bugs/restarted-survivor-loses-blocks.md).

`d1d98c8` also ran these once each, with a passed check and nothing unresolved:

| Workload | Worst-window p99 | Remark |
|---|---|---|
| The on-sale at the full rate | 35.2 s | The I/O pressure was 89 to 99% from 50 s on |
| 60,000 credits/s to one shard | 382 ms | |
| The same, with a loss of its quorum for 4 s | 6.5 s | Latency was normal 4 s after the pause |
| `aged-on-sale` | 1.4 s | That window begins when disks are wiped |

`53f5602` ran the on-sale at the full rate once, with nothing unresolved and a worst-window p99 of 11.6 s. It also ran the loss of the quorum with committees of 10, of which 4 pause.
That load takes 80% of the machine's CPU time. Every check passed.

| Run | Unresolved | p99 by second |
|---|---|---|
| Three runs | 0 | About 0.5 s before the pause, and under 0.7 s again within 12 s of its end |
| One on 26 of the 32 vCPUs | 0 | Under 1 s within 20 s of its end, and up to 1.7 s later |
| The first run on a new virtual machine | 18,283 of 3.6 million | 11 s already before the pause. It did not recover under load. |
| The first run on another, without the pause | 0 | 10 s at the start, and up to 47 s. It did not recover under load. |

In those first runs the vCPUs waited 68 and 22 s for their host, against under 3 s in the others. The cause was not isolated further.
