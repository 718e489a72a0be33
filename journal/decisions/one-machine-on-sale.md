# The on-sale at full rate on one machine

## Problem

The [baseline](baseline.md) ran the on-sale at a quarter of its rate. At 60,000 requests/s the median was 13 s.

The machine has 32 vCPUs, 128 GiB and one virtio disk with a single queue, which writes 570 to 930 MB/s. Runs below are a 40 to 50 s
version of the workload unless they say otherwise. **Each was made once, and compilers took 2 to 12 of the CPUs**, so the table shows
which limit was reached, not the gain of each change. Changes that share a row were not measured apart.

## Steps

| Change | p50 / worst-window p99, ms | Validator cores | Limit that the profile showed |
|---|---|---|---|
| Keep freed memory for 60 s; background threads at a lower priority | 13,475 / 31,915 | 13.5 | 185 threads waiting for the disk; page faults about half of the protocol threads' time |
| Zeros only before small log appends; 3 ms between turns; small batches verified together | 5,804 / 14,889 | 14.4 | The disk at 570 to 790 MB/s; three generator threads saturated; 3 GB/s of page faults in the first seconds |
| Prefault the heap; only f+1 validators archive entries; five generator threads | 2,110 / 6,329 | 16.6 | The planner moved 190 buckets, 44 of them before any promoter traffic |
| The same without the planner | 772 / 2,840 | 18.2 | CPU |
| Rows per transfer from 308 to 212 bytes; the planner ignores short stalls | 709 / 2,523 | 20.1 | CPU |
| Thin LTO; a preallocated log; a short time slice for the log writer; no extra snapshot after a move | 603 / 1,843 | 20.1 | The start of withholding, and moves |
| The same with `SCHED_BATCH` and 5 ms between turns (rejected) | 1,474 / 5,692 | 15.1 | Not separated; compilers may have had more CPU in this run |
| Faster exclusion of withholders and faster relay repair ([reverted since](validator-pipeline.md#who-relays)); the whole 180 s | Collapsed at 85 s | | Compaction |
| Compaction at 32 to 56 runs instead of 12; the whole 180 s | 604 / 1,731 | 19.8 | Moves, then the start of withholding |
| Faster exclusion and repair reverted; freed memory kept for 10 minutes; six generator threads; an otherwise idle machine | 587 / 1,743 | 21.3 | The same. We had suspected the purge after 60 s of causing the spike at 60 s, but the spikes follow the plans. |

Measured by themselves, in smaller experiments:

| Change | Gain |
|---|---|
| Keeping freed memory | Page zeroing fell from 18% to 3% of the execution benchmark, for 10% more resident memory |
| 4 ms between turns, 160 validators at 15,000/s | 69,000 to 38,000 context switches/s; 1,147 to 991 µs per request |
| Smaller rows | Flushes fell from 184 to 132 MB/s |
| Entries archived by 4 of 10 validators | 65 MB/s written; all ten would write 2.5 times that |
| Faster exclusion and repair | The p99 of the two seconds around the start of withholding fell from 2,111 and 2,528 to 1,882 and 1,891 ms |

## Against the baseline

Three alternating runs of a 60 s version at the full rate, on another machine of the same size with a busier host, gave a worst-window p99 of
50.3, 37.5 and 38.1 s for the baseline, and 13.6, 6.4 and 3.0 s for `42abaa9`. Both used 1,420 to 1,520 CPU-seconds, since rounds fill
the machine. The spread followed the time that the vCPUs waited for the host. Most requests were sent late, so the generator now gets a
sixth thread and a larger share of a busy CPU. That change was not measured on that machine.

## Wrong guesses

- **We expected CPU to be the first limit. It was the disk, and then page faults.** One request wrote about 1,080 bytes on each of
  ten replicas: 380 of log, 250 of archive and 450 of state. The zeros that make a sync cheap doubled the log's share until the first
  segments were recycled, 45 s into the run. And on this virtual machine the first touch of a gigabyte costs 3 to 5 CPU-seconds, so 160
  heaps that each grow by 100 MB stall everything for seconds.
- **The planner made overload worse.** A shard that catches up after a stall reports a high load. The planner moved its buckets, the
  moves caused more stalls, and so on. It now waits until the excess adds up to 1.5 s of the mean load.
- **"Nothing is compacted in the first 165 s" was true only without moves.** Each plan adds sorted runs, so all validators reached 12
  runs at about 85 s, wrote 10 GB at once, and never recovered before the disk filled. Replicas flush in step, so any fixed trigger makes
  a committee compact in step. The trigger is now random per process. The on-sale ends before the first compaction, so **latency during
  staggered compactions is not measured**.
- **Background threads at a tenth of the priority** did not shrink the spike during moves (3,481 ms in that run) and stretched the moves
  from 7 to 11 s. They stay at a quarter.
- **Eight-core machines as a quarter-size model** were useless for tuning: the same run gave a median of 1.0 s on one and 7.3 s on another.

## Why four options are off by default

`mojave bench` turns them on, as an operator who puts 160 validators on one machine would. A validator with a machine of its own
needs none.

| Option | Cost |
|---|---|
| `--min-turn-interval-us` | Half its value on every hop |
| `--prefault-heap-mib`, `--preallocate-log-mib` | Memory, disk and time at each start. They move a one-time cost before the load. |
| `--archive-certificates-only` | Indexers need f+1 validators per committee without it |

## From 1,743 ms to under a second

We had read the machine as CPU-bound. A sample per CPU showed a quarter of it idle, with 44 threads waiting to run. A trace of one
committee then showed rounds of 109 ms instead of 57, made of many delays of 3 to 15 ms. A round waits twice for the slowest of eight
validators, so it collects their worst delays. Removing work from every round therefore gained more than its share of the CPU.

Each row is one run of the whole `on-sale.toml` on an otherwise idle machine. The host's speed varies: the same binary took 305 to 350 µs
per request within an hour.

| Changes | Worst-window p99, ms | Worst window | Median window, ms | µs per request |
|---|---|---|---|---|
| | 1,743 | Moves | 1,000 to 1,100 | 356 |
| [Abstentions](absent-leaders.md), [fewer vote bundles](consensus-latency.md#fewer-vote-bundles-and-the-end-of-the-copies), datagrams, [a cheaper client](load-generator.md), [smaller plans](planner.md) | 1,085 | A disk stall | 850 | 305 |
| Waits that depend on a leader's votes | 1,409 | A disk stall; then the first second, 1,103 | 900 | 335 |
| Histories synced steadily, no flush on waking, the heap prefaulted after loading, verification in parts, cheaper moves and clients; three runs | 2,296, 921, 953 | 70 to 110 s in the first | 860 | 310 to 325 |

Measured by themselves:

| Change | Method | Result |
|---|---|---|
| Batches of 36 to 191 signatures verified in parts of 31 | A quarter of the validators per variant in one run, three samples | 1.9 to 4.0% less CPU on the protocol thread. Parts of 23 gave -0.6 to 4.1% less, and parts of 15 up to 5% more. A microbenchmark says the opposite, 7.0 against 6.0 µs, because its cache is warm. |
| No flush when an idle shard wakes | 8 s runs, one each | The first second's p99 fell from 1,328 to 894 ms |
| **Rejected:** the validators of a committee flush 90 ms apart | Switched every 12 s in one run | p99 948 and 962 ms, against 906 and 903. A round waits for its slowest validator, so flushing in turn slows more rounds than flushing together. |
| **Rejected:** each validator pinned to one CPU | 30 s runs, one each | 1,038 against 1,087 ms in the steady state, within the noise. Groups of 2 and 4 CPUs were no better. |
| **Rejected:** real-time priority | Switched within one run | p99 about 1,450 against 1,250 ms. The kernel's disk workers starved, and a log sync took 11 ms instead of 2. |
| **Rejected:** time slices of 0.5 or 10 ms | The same | No visible change |

More wrong guesses:

- **The disk stalls were the benchmark's own.** Its history files grow by 36 MB/s, and the kernel wrote 30 s of them in one burst. We first
  suspected memory pressure, compaction and segment switches. The report's own counter gave it away: the validators wrote *less* in that second.
- **The prefaulted heap was spent before the load began**, on the account cache. A quarter of the first second went to page faults.
- **`perf report --comms` with `--sort sym` merges samples across threads.** Some earlier profiles were distorted by that.

On a machine without IFMA, a 40 s version ran three times, alternating with `94f95fd`. The worst-window p99 was 37,385, 27,197 and 30,815 ms
before, and 2,049, 1,067 and 919 ms at `4ab24e9`. CPU per request fell from 457 to 550 µs to 367 to 380.

## Margin

One run of the whole workload per row, on an otherwise idle machine. The host's speed varied by a fifth between them.

| Changes | Worst-window p99, ms | Median window, ms | µs per request |
|---|---|---|---|
| The end of the table above, again | 939 | 870 | 324 |
| [Votes before execution](consensus-latency.md#votes-that-waited-for-execution), a heap that is really prefaulted, [bounded table writes and the history in memory](disk-contention.md) | 1,548, in a slow stretch of the disk | 710 | 308 |
| [Spread flushes](disk-contention.md#periodic-flushes), [cheaper exports](move-latency.md) | 1,261, in another | 675 | 277 |
| The same code, three runs without such a stretch | 775, 771, 942 | 700, 710, 840 | 310 to 335 |

The slow stretch that we had suspected to be the disk is the disk: the mean wait per write rises from 0.3 to between 2 and 6 ms while it lasts.

On a slower machine, a 30 s version alternated three times with the baseline. The worst-window p99 was 22,277, 14,341 and 10,293 ms for the baseline, at
561 to 732 µs per request, and 1,148, 1,198 and 959 ms for this code, at 391 to 397. The baseline's generator sent nearly every request late, so the gain includes its changes.

## What is left

**With 3 withholding, a lost datagram write stalls its round for about 170 ms**, since the vertex and its batch are fetched one after the other.
A reply that carries both, or a request for the missing fragments, would save a round trip.

The profile below is from before the last table; the shares have hardly changed.

| Share of the protocol threads' 17 cores | Work | Distance from the limit |
|---|---|---|
| 29% | Ed25519 of requests and relayed certificates, four times each | About 14 µs per signature on the loaded machine, 6 on an idle one, and an estimated 2.4 for ideal code |
| 24% | Sockets, encryption, decoding and sleeping | About 20 wake-ups per round |
| 21% | Execution | 2.8 µs per entry, against 1 with a warm cache |
| 12% | Signatures and coin shares of consensus | Batches of 6 to 9 |

Flushes and log syncs take about one core each. With every vCPU busy, the same code runs at less than half its idle speed, so the machine has
less headroom than its 20% of idle time suggests. A round now takes 67 ms, against a floor of 55.
