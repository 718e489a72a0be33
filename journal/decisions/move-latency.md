# From a step in load to the last move

## Problem

After the step of `rebalance-step.toml` the load must be spread within 5 s. It took 10 s. The guesses were the planner's polling, the limit on
concurrent moves and the staging grace. A trace of every move message, with a profile of the source's three CPUs, showed none of them.

The hot shard's protocol threads use 2.1 of those CPUs. Each of its ten validators then flushed (1.4 CPU-seconds in all), scanned 95 buckets for the
manifests, and scanned them again for the downloads. The CPUs were full for 4 s, so each hop through the source also took up to 0.9 s instead
of 0.25. At 10,000 requests/s the same moves take 2.0 to 2.3 s.

## Changes

One traced run each on Zen 5. Times after the plan are medians over its moves.

| Version | Plan accepted, s | Exported | Ready | Handoff | Last move, s after the step | Worst p99 of a second, ms |
|---|---|---|---|---|---|---|
| Before | 3.1 | 2.8 | 5.2 | 6.0 | 10.1 | 1,535 |
| Flush and bulk threads under `SCHED_IDLE` (rejected; compilers ran early in it) | 3.5 | 2.6 | 5.0 | 6.0 | 10.3 | 1,272 |
| The first four changes below | 2.7 | 1.5 | 3.5 | 4.4 | 7.4 | 1,203 |
| And the prefault fix, with later backups; its flush happened to be small | 2.7 | 0.9 | 2.4 | 3.3 | 6.3 | 1,103 |
| And the [cost of a hop](planner.md#the-cost-of-a-hop), and votes before execution; three runs, not traced | 2.4 to 2.5 | | | | 5.2, 5.7, 5.5 | 899 to 975 |

The first four were measured only together:

1. **Only f+1 validators export at first.** A manifest needs no more. The message names them, so that the destination asks them. The others flush
   2 to 4 s later, which is also what a silent exporter now costs. That delay is bounded by the snapshot interval, so no timer can block a move.
2. **A small bucket is served from memory.** [This was rejected before](bulk-transfer.md#small-buckets), but each exporter now serves 2.5 downloads.
3. **A small backlog waits for no acknowledgement.** The moves of a plan share one budget per commit, so many took several commits and paid a round trip.
4. **Load is reported every 500 ms,** and the planner polls without a pause while it suspects a step.

**Half of the prefaulted heap was never touched.** Page faults took 18% of the source's CPUs during the moves, although 250 MiB were prefaulted. mimalloc
places one piece of 16 MiB in each chunk of 32 MiB. In a test program that prefaults 200 MiB and then allocates 130 MiB, the resident size grew by
76 MiB with such pieces, and by 10 MiB with pieces of 32 KiB.

## What is left

The goal is missed by 0.7 s. Of the 2.4 s before the plan, about 1.2 s is the deliberate wait that tells a step from a burst or from catching up. The rest is
the hops of the purchase, the report and the plan. A move is six hops, two attestations, a flush, a scan and a download.

Not built:

- **Acting on two reports** would save about 0.5 s, but a burst of one second would then move 100 buckets. It was [built later](planner.md#planning-a-step-on-its-first-report) for large steps.
- **Starting the copy on suspicion, and aborting it,** needs a plan that aborts many moves, and makes a recovering shard flush.
- **Exporting from the previous snapshot** saves the flush, but sends up to 15 s of changes through the channel.
- **Sending a small bucket through the channel** saves both attestations, but scans on the protocol thread of the hot shard.

## Staggered flushes

On `rebalance-gain.toml` the spikes of the p99 coincide with the ten validators of a shard flushing at once. We delayed each periodic flush by the
validator's index. Two shards of 3 CPUs each, on four 8-core machines whose speed varied by more than most of these differences; p99 in ms, one run per figure, without the slowest machine in the first row:

| Load | At once | Over 4 s | Over 12 s | At once, under `SCHED_IDLE` |
|---|---|---|---|---|
| 22,400/s | 922, 948, 1,001 | 962, 1,007, 1,011 | Not run | 920, 970, 1,000 |
| Near saturation, with votes before execution | 1,084, 1,132, 1,301 | 988, 1,089, 1,151 | 873, 905, 995 | 890, 909, 1,092, 1,466 |

It helps only near saturation and on shared CPUs, and 12 s holds a second snapshot in memory for most of each interval. `SCHED_IDLE` could starve
the flush of a validator with one core. Neither was kept.
