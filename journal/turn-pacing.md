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

## Changes

- The other validators wait 1 s per 10 MB of state, up to 20 s.
- On a host with more validators than CPUs, the shortest interval between turns follows the protocol thread's mean wait for a CPU, instead of being 3 ms.
