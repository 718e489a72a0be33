# What the fixes since protocol 3 cost the on-sale

`mojave bench workloads/on-sale.toml` ran three times per commit, alternating, on an AMD EPYC with 32 vCPUs, no AVX-512 IFMA, 128 GiB and one virtual disk, which all 160 validators share.
Every check passed, and no request was unresolved. Each cell has the median and the range.

| With `--rate-scale 0.5` | `b705c03` | `17db06a` |
|---|---|---|
| Worst-window p99, ms | 706 (606 to 809) | 1,209 (961 to 1,302) |
| Overall p99, ms | 598 (583 to 703) | 830 (813 to 863) |
| p50 of a transfer, ms | 351 (345 to 369) | 455 (450 to 465) |
| p50 of a purchase, ms | 509 (505 to 540) | 686 (680 to 687) |
| Validator CPU time per request, µs | 669 (669 to 670) | 715 (710 to 721) |
| Disk writes, GB | 43.8 (43.1 to 44.0) | 50.7 (50.1 to 50.8) |

The latencies part about 20 s after two validators per committee start to withhold, when the [prepare phase](lagging-survivor-loses-blocks.md) is due. The worst windows of `17db06a` had an I/O pressure of about 60 to 70%.

| At the full rate, which saturates the machine | `b705c03` | `6e798aa`, before the prepare phase |
|---|---|---|
| Worst-window p99, s | 4.2 (3.2 to 4.5) | 17.1 (5.9 to 17.7) |
| Overall p99, s | 3.1 (2.2 to 3.1) | 8.9 (4.3 to 12.4) |
| Refusals as `overloaded` | 32,000 (4,000 to 42,000) | 1,216,000 (235,000 to 1,333,000) |
| Validator CPU time per request, µs | 385 (380 to 388) | 373 (365 to 373) |
| Disk writes, GB | 67.9 (67.9 to 68.2) | 75.7 (75.2 to 76.6) |
| Peak size on disk, GB | 45 (45 to 45) | 54 (51 to 57) |

No fix was isolated. The further writes are those of [storing every block](restarted-survivor-loses-blocks.md).
