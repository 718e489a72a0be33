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

## The rules in release 0.2.0

`Staged` counts as `CaughtUp` within 10 s of the plan, if the bucket's cost since then is at most 10,000, or about 0.5 MB of changed rows. The source then sends any rest of its backlog at the cut.
`CaughtUp` also waits for the backlog's acknowledgement if that took several blocks and left over 1 MiB on the channel.

It is `staging_grace_ms` (300 ms) from the attestation that completes 2f+1. From protocol 3, while an [eligible](../../docs/consensus.md#eligibility) validator is missing, it is at least
half of the time that the 2f+1 took. A slower disk or link then does not stop that validator's execution, and a faulty validator can prolong a copy by half.
From protocol 4, that time counts as at most 10 s plus 1 s per MB, so an outage during the copy adds little.
The source sends that size in `Manifest`: the bucket's rows and unsealed records, including any residue. A manifest sent before protocol 4 was activated has no size, and no such limit.

The first f+1 eligible source validators flush and scan the snapshot at once. The others follow in turn 2 to 4 s later, and scan it only
if attestations are still missing or a destination asks them. With over 32 moves from one plan, all flush at once. [storage.md](../../docs/storage.md#staging-a-moving-bucket) describes the download.

From the first delta on, a background thread loads the copy's accounts, tickets and recent records into memory, so the
new owner does not wait for the disk.

The backlog is a partition of its own with the newest value of each changed row, so it is bounded by the size of the
bucket and is sent by a sequential scan. During that scan, a changed row behind the cursor is sent at once, and one
ahead of it replaces its backlog row. From protocol 4, its records expire like those of the bucket, but they are not sealed.

The check of the destination's ledger time:

The destination sends a `TimeSample` with `Ready`, and another for each `TimeProbe` of the source. The source sends `CaughtUp` only after it has accepted a sample.

| Sample | Effect |
|---|---|
| The destination's time is at most 5 s above the source's time in an earlier bundle | Accepted, however late it arrives. Only such a sample comes with `Staged`. |
| A time of the destination is still over 5 s above the source's one round trip after the source saw it | The source sends `DestinationAhead` to the control state, which aborts the move unless it has switched |
| Its time is over 5 s above the source's on arrival | Another probe. The 16th in a row aborts the move. |
| Any other, as after an outage or a copy during which the source sent nothing for 5 s | Another probe. The fourth is accepted, so that a move ends under any delay. |

Any other bundle before the cut that shows a lead also causes a probe. A source whose clocks are over 5 s slow gives no bucket away until they are corrected, and a shard that has jumped gets none until the others have caught up.
A lead can be missed if four samples each take longer than the lead minus 5 s, or if the destination's sample comes from a commit with an [old timestamp](../../docs/ledger-time.md).
A jump after the destination's last bundle before the switch affects the bucket like any other that the destination owns.
