# Fewer turns and rounds while validators wait for a CPU

## Problem

Over half of a validator's CPU time is paid per round, and a committee starts a round as soon as the last one ends. So 160 validators on 32 CPUs use
whatever CPU time is free, and requests, flushes and hashing compete with rounds that nobody needs.

The full on-sale ran once per commit on 32 AMD EPYC vCPUs without AVX-512 IFMA, which it saturates. One pair in a fixed order suggests a regression, but does not establish one.

| | `0979c1c` | `38e448a8` |
|---|---|---|
| Validator CPU per request, µs | 391 | 433 |
| Disk writes per request, kB | 7.19 | 7.54 |
| Worst-window p99, s | 17.6 | 47.9 |
| Unresolved requests | 0 | 3,040 |

Both builds then ran at the same time on 4 shards of 10 at 15,000 requests/s, on a machine so busy that a round took 300 ms. The CPU time is in µs per request, from each thread's `schedstat`.

| | Protocol thread | Bulk thread | Compute thread | Other threads | Archiver and planner |
|---|---|---|---|---|---|
| `0979c1c` | 302 | 2 | 25 | 122 | 8 |
| `8b15d428` | 297 | 30 | 34 | 115 | 16 |

The bulk thread hashes checkpoints. Only f+1 validators need to, and the others started 2 to 4 s later. On a busy machine a scan takes longer than that.

They now wait 1 s per 10 MB of state, up to 20 s. The archiver's share is the [inputs](restore-by-execution.md) that it now stores. The protocol thread, which has flow control and demand reports, showed no change.

## Options for fewer rounds

The peak mix at 60,000 requests/s for 50 s, on 16 shards of 10 with 2 withholding, 30 million wallets and hashed promoter accounts. The machine was an otherwise idle one of the kind above.
One run each, on one machine; every check passed with nothing unresolved. "Wait" is the protocol thread's mean wait for a CPU per wake-up.

| Option | CPU per request, µs | Rounds/s | Wait, µs | p50 / p99, ms | p99 of the best window, ms |
|---|---|---|---|---|---|
| Turns at least 3 ms apart, as before | 377 | 6.2 | 1,208 | 834 / 3,131 | 1,084 |
| Rounds at least 100 ms apart | 367 | 7.1 | 1,066 | 669 / 1,520 | 977 |
| Turns at least 12 ms apart | 334 | 7.1 | 1,001 | 688 / 1,948 | 758 |
| 3 ms plus 16 times the wait, up to 24 ms | 334 | 6.6 | 853 | 746 / 2,525 | 791 |
| 3 ms plus 48 times the wait, up to 24 ms | 341 | 8.8 | 607 | 488 / 1,738 | 746 |

**The turn interval follows the wait**, with a factor of 32, on a host with more validators than CPUs. It needs no setting, costs a host with spare CPUs nothing, and the consensus timers see it as network delay, to which they adapt already.
A host with a CPU per validator is not paced, since its rounds take a few percent of that CPU.

- **We expected fewer rounds, and got more.** Saturation had already slowed them to 6 per second, against 16 on a free machine. The gain is in the turns: the protocol thread had 0.45 to 0.49 context switches per request instead of 0.77.
- So a longer minimum round, our first plan, gained only 3%.
- At that rate of rounds, most of the CPU time is paid per request. Half of the 391 µs is out of reach of any change to rounds.

## Flushes

In every run above, the windows with a flush had 59 to 95% of I/O pressure, and most had a p99 above 1.2 s. The others had under 10%. The disk [sustains about 400 MB/s](disk-contention.md), and the load writes 410.

A flush paused for 30 times each piece's write, and for 5 s in all. On a saturated disk that lasted for about three pieces of nine, so all 160 validators wrote the rest together.
A pause now takes at most a tenth of what remains of the flush interval. The next flush, a rollback and a stop end the pauses.

## The full on-sale

One run per commit on the same machine, the new one first, after a warm-up. Both checks passed. `906dffb2` has all changes here, [AVX2 verification](signature-verification.md#four-lanes-with-avx2), and other work on
execution and flow control. So only the turn interval and the verification have a gain by themselves; the flushes and the later hashing do not.

| | `0979c1c` | `906dffb2` | Goal |
|---|---|---|---|
| Validator CPU per request, µs | 378 | 361 | Half |
| Protocol and execution threads | 318 | 269 | |
| Bulk thread | 11 | 39 | |
| Disk writes per request, kB | 7.00 | 7.54 | 4.8 |
| Worst-window p99, s | 15.5 | 12.0 | 0.9 |
| p50 / p99 of all requests, s | 1.18 / 7.7 | 1.08 / 8.6 | |
| p99 of the first five windows, ms | 930, 927, 1,184, 1,336, 1,882 | 610, 686, 1,183, 801, 806 | |
| Of those, windows with over 50% of I/O pressure | 4 | 1 | |
| Unresolved | 0 | 0 | |

**The regression in CPU time and latency is gone, and every goal is missed.**

- From 50 s on, nearly every window of either build has over 60% of I/O pressure, and the CPUs are up to 30% idle. The disk is the limit, so the bytes must fall before the latency can.
- The validators write 2.9 kB of log, 1.6 of flushes, 1.4 of blocks and 0.6 on the bulk thread, in all within 0.1 kB of `0979c1c`. The other 0.5 kB of the increase is probably the archived inputs.
- The bulk thread still takes 29 µs more. We had blamed the validators that hash needlessly, but did not count the scans, and f+1 of them may cost that much. A checkpoint per state size of inputs would halve it.

## Not built

| Option | Estimated gain | Why not |
|---|---|---|
| Only f+1 validators write a block's entries, and the others its certificate | 0.9 kB and 12 µs | The log can recompute a block only until the next checkpoint, but a block stays until its second read-back an hour later. Keepers would have to know which peers have `--archive-certificates-only`, which was [a bug](../bugs/certificates-only-keepers.md). An operator who accepts fewer copies gets the same gain with that option. |
| Blocks wait in memory for their confirmation | 0.7 kB | A killed survivor [loses their certificates](../bugs/restarted-survivor-loses-blocks.md), and the SDKs verify no proof from a block that a restore keeps without one. |
| LZ4 for batches in the log | 0.3 kB | It needs a new disk version, which ends downgrades, and 5 µs on the protocol thread. |
| Records only in checkpoints | Under 0.3 kB | A checkpoint comes about every minute and has all unsealed records, so most would be written anyway. |
| Checkpoints a quarter as often | 22 µs | The logs would be four times as long, and would allocate files instead of recycling them. |
| Point additions in place, with IFMA | | Built. The microbenchmark showed nothing beyond its noise. |

## Side effects of all speed changes together

Three alternating runs of `0979c1c` and `2ba15e0b` on a quiet machine of 32 cores. Every check passed, with nothing unresolved.

| Workload | Build | p50, ms | Worst window's p99, ms | CPU per request, µs |
|---|---|---|---|---|
| `hot-shard-pause`, 0.4 of its rate for 30 s | `0979c1c` | 292 to 300 | 5,756 to 6,864 | 247 to 282 |
| | `2ba15e0b` | 314 to 319 | 5,323 to 5,592 | 231 to 242 |
| `bots`, 0.25 of its rate, with a second phase of 20 s | `0979c1c` | 311 to 315 | 718 to 772 | 2,706 to 2,818 |
| | `2ba15e0b` | 327 to 329 | 748 to 786 | 1,910 to 1,943 |

The median is 15 to 20 ms higher. Longer turn intervals on a shared host are the likely cause, which we did not isolate.
