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

## What is left

The system is a closed loop. Rounds run as fast as the CPUs allow, about 10 blocks per second and shard against 17 on an idle machine,
so their fixed cost fills whatever is free, and any burst becomes latency. Of the protocol threads' 17.7 cores, Ed25519 takes 25%, the
kernel 23%, allocation and copying 14%, execution 7% and the coin 3%. Nothing else is above 4%.

1. **Moves** double the median for 3 to 7 s. The bulk threads take 1.4 to 1.8 cores, all ten source validators flush and scan at once,
   and a plan opens up to 1,500 connections. Their shares were not separated.
2. **The start of withholding** stalls commits for several rounds, because an absent leader's slot is skipped only through a fallback leader
   two rounds later, whose coin comes two rounds after that. A direct skip rule would need a different indirect rule, and a new proof.
3. **The steady state** has a p99 of 940 to 1,150 ms, set by purchases. Fewer signatures per round would lower it: relayed certificates are
   more than half of the fixed ones.
