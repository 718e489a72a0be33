# Moving buckets off a saturated shard

## Problem

An unannounced sale saturates one shard, and the overload slowed the moves that would end it: they took 9 to 28 s, against 2 s on a quiet shard. The goal was 2 s from the plan to the
handoff, at a round trip of 50 ms.

Local figures are from 8 Xeon virtual CPUs with crate-local LTO, at 17,000 checkouts/s on 6 shards of 4 with one CPU each. "Gateways" is 6,000/s on 5 shards of 10 at 100 ms, also with one CPU
per shard. Builds and other runs shared the machine, and equal builds differed by up to half. Each row is one run.

## Where the time goes

Seconds after the plan's commit, for the median move and validator. The first row is the tester's, on other CPUs.

| Build | Prepare | Flushed | Manifest | Ingested | `Staged` | Cut | Handoff | Longest move |
|---|---|---|---|---|---|---|---|---|
| Release 0.2.0 | 0.5 | | 2.0 | 4.9 | | 7.3 | 8.1 | 14.9; here 19 to 28 |
| Change 1 alone | 0.63 | 1.51 | 2.46 | 3.03 | 3.29 | 4.83 | 5.57 | 6.5 |
| And 2 and 3 | 0.52 | 1.31 | 0.97 | 1.88 | 2.10 | 3.69 | 4.35 | 5.3 |
| And faster execution, a better plan and the [senders' limit](hot-shard-limit.md) for a hot shard | 0.45 | 1.43 | 0.76 | 1.91 | 2.19 | 2.84 | 3.20 | 3.8 |
| And 4, with other work of that hour | 0.34 | 0.82 | 0.51 | 1.25 | 1.52 | 2.14 | 2.49 | 3.1 |
| Gateways, with 1 to 3 | 1.48 | 3.44 | 2.19 | 6.22 | 7.01 | 11.21 | 12.80 | 14.5 |
| Gateways, with the senders' limit | 0.54 | 1.63 | 1.08 | 2.64 | 3.20 | 4.67 | 5.47 | 6.6 |

## What was kept

1. **Transfers do not wait for the executor.** See [the bug](../bugs/saturated-source-exported-slowly.md). The download took 0.6 s instead of 3 to 8.
2. **`Manifest` leaves with the snapshot** (protocol 6). Since exporters attest before they scan, their attestation proved nothing that a destination relies on, and it waited in the source's
   queue a second time. The manifest's hop now overlaps the flush, which gained 1.2 s. The source names the exporters itself, and rotates them over the buckets of a large plan. A faulty exporter could
   already attest and then be silent. The move model already sends the manifest at any time after the snapshot, so it is unchanged.
3. **Silent peers cost one timeout in all.** A small bucket asks a backup once one exporter is 500 ms later than another, and prefers sources that have replied. A request that a relay has held and refused
   is repeated at once. It was not timed alone; in the sync tests, three silent sources of ten cost a plan under 1 s.
4. **Scans run on four threads, and backups are added one at a time.** See the next section.

## At the stadium's size

On 70 machines, with 1 to 3, a plan of 114 buckets and 210 MiB took 9.9 s at the median and 14.8 s at most, of which the download took 5 and 9 s. Each of the ten source validators
spent 1.2 to 2.1 CPU-seconds on its bulk thread, which got about a third of a core. At the local rate of 115 MB/s that is a scan of every bucket, where f+1 scans of each would be 40% of it.

That was our own fault: one late exporter brought in all backups, whose scans made further exporters late. Locally, with 3 shards of 10 on two CPUs each and 55 to 62 MiB:

| Build | Last manifest confirmed, s | Longest move, s |
|---|---|---|
| All backups at once, one thread | 2.3; 5.6 | 5.5; 10.8 |
| One backup per 250 ms, four threads, 16 buckets per job, a cache of 128 MiB | 3.0 | 6.7 |
| **The same with as many buckets as a job can finish, and the cache of 32 MiB** | 2.8 | 7.3 |

So it removes the cascade, and gains nothing where the CPUs are full. The threads are for machines like the cluster's, which were 25% idle; **their gain has not been measured.** The larger cache
was dropped because a profile under memory pressure had 70% of the scans' time in the kernel's compaction.

A bucket of 572 MiB on links of 1 Gbit/s, at 6,000 requests/s on 2 shards of 4, took 12.4 and 10.8 s, against 11.6 and 11.2 s before. Other wallets' worst p99 was 492 and 441 ms, against 431 and 442.

## What failed

**A window on what the source orders.** The epoch marker cannot pass anything that is ordered already, and waited 1.6 s. So during a move each validator proposed only its share of 1.5 round trips of execution,
and the control shard's bundles passed the rest. It is the commit "Limit what a saturated source orders during a move", which the next one reverts.

| | `Staged` to cut without it, s | With it | Worst p99 without it, s | With it |
|---|---|---|---|---|
| Without the senders' limit | 1.89 | 0.64 | 5.8 | 3.5 |
| The same through gateways, at twice and half that window | 3.82 | 5.50; 2.98 | 9.0 | 17.3; 12.5 |
| With the senders' limit, also holding own requests | 0.65 | 0.56 | 3.0 | 2.8 |
| The same through gateways | 1.47 | 1.23 | 5.3 | 15.2 |

The senders' limit gets the same gain. With few shards the window also leaks: the control shard's own receipts are exempt, since channels are FIFO. The last run's plan had only 77 moves, before the window began, so its p99 is not the window's alone.
Holding all receipts in the replicated early window would close the leak, but needs a deterministic measure of the executor's speed.

## Wrong guesses

- Each `Ready` was said to force a snapshot. It only sets a deadline one snapshot interval away.
- The check of the destination's time sent no probe in any traced run, so it is unchanged. It still adds round trips if the source executes over 5 s late.

## What stands in the way

- **The handoff comes after 2.5 s, not 2.** The source's CPU sets 0.4 s for the flush of all its changes, and 1.0 s for the cut and the handoff, against 0.2 s of delays. With ten validators on one CPU those take 0.8 and 2.3 s.
  Exporting from memory would save the flush.
- **A proposal with a due backup bundle still waits for the running commit:** 5 to 10 s per run over the ten validators of the gateways' source.
- **Bytes.** Ten copies of 210 MiB are 55 MB for each of 40 machines, whose tunnels carried about 15 MB/s more than before the plan. So that download needs over 3 s. Rows are mostly ids and keys, so we did not try compression.
- **A validator that is down** costs each move the grace period of 300 ms.
- The 16 moves that never ended without a site were not reproduced. Locally, with 3 of 10 down, all 76 ended within 5.4 s.
