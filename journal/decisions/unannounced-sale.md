# An unannounced sale

## Questions for separate machines

Eight cores show the collapse with buckets of 60 kB, one or two clients and committees of 4. They cannot hold the stadium's buckets of 24,000 wallets, its 16 gateways or its five sites. So:

1. Do the changes that end the collapse on eight cores also end it in the tour of `stadium.toml`, with and without the site loss? If not, which phase is slow there?
2. Does the on-sale at 300,000 requests/s pass its check, and does the planner leave slow shards alone?

The smallest cluster that holds these loads is that of [the earlier table](time-breakdown.md#machines), with 70 machines. `8094d70` runs on the same machines for comparison.

## The changes

Each part has its own entry, with its options and the gain of each change by itself. These are single runs on 8 cores, where the code before them had a worst p99 of 24 to 36 s.

| Change, by itself | Worst p99, s | Entry |
|---|---|---|
| Transfers do not wait for the executor | 4.8 | [moves-under-overload](moves-under-overload.md) |
| A short queue before the hot shard, and releases pass the windows | 8.4 | [hot-shard-limit](hot-shard-limit.md) |
| Clients pace their backlog by rates | 9.3 and 16.5 | [backlog-pacing](backlog-pacing.md) |
| One plan for the whole step | 11.1 | [planner-steps](planner-steps.md) |
| No fees at all, as the limit of summing them | 24 and 34 | [fee-shard](fee-shard.md) |
| All but the last | 2.0 to 3.1; 8.3 to 13.7 in three runs that other processes disturbed | |

## The machines

We had two clusters of the [earlier shape](time-breakdown.md#machines), and both were slower than that one. The new code was built with crate-local LTO, and the release with thin LTO.

- **A** had AVX-512 IFMA. Its hosts stole 10 to 20% of the mean validator machine, 20 to 30% of the mean gateway, and up to 65% of single machines. We replaced the 11 worst after the first run, and others then became as bad.
- **B** had no AVX-512. We started 93 machines, and kept the 70 with the least stolen time in a probe of 15 s. Under load the mean was 6 to 12%, and the worst 60%.

Except in A's first run, the stadium's generators had large packets. The power loss discarded unsynced writes.

## The runs

One run each. Every history check passed, also at 300,000/s.

| Cluster | Run | Commit | Worst p99 of the tour or the ramp, s | Unresolved | Moves of its first plan: median, last, s |
|---|---|---|---|---|---|
| A, first machines | Stadium | `8094d70` | Over 60, from before the tour | 2,124,921 | 14.1, 21.1 |
| A | Stadium | `c83fe09b` | 18.6 | 0 | 9.9, 14.8 |
| A | With the site loss | `c83fe09b` | Over 60 | 1,333,234 | 11.4, 19.4 |
| A | On-sale at 300,000/s | `8094d70` | Over 60 | 8,131,969 | 293 moves in all |
| A | The same | `c83fe09b` | Over 60 | 777,803 | 232 in all, and 3 unfinished |
| B | Stadium | `8094d70` | Over 60 | 944,399 | 49.4, 90.3 |
| B | Stadium | `d6733833` | 36.3 | 0 | 8.2, 10.9 |
| B | Without fees | `c25e1c5d` | 29.7 | 0 | 10.9, 14.3 |
| B | At half its rates | `c25e1c5d` | 6.6 | 0 | 7.1, 10.3 |
| B | With the site loss | `d6733833` | Over 60 | 184,350 | 12.6, 83.6 |

The release had 2.2 s at half the rates on the earlier, faster machines, and did not run at that rate here. So **we cannot say whether the new code is better or worse at half the rates.**

A's runs found three faults, which were fixed before B's: every source validator [scanned every bucket](moves-under-overload.md#at-the-stadiums-size), a gateway [leaked the calls of closed connections](../bugs/gateway-overload-sustained-itself.md),
and the planner moved 128 buckets off a shard that was [catching up](../bugs/planner-moves-off-slow-shards.md).

## Where the time goes

This is the tour on B at full rates, without the site loss. A purchase needs 420 ms of delays. A request that finds its shard full also needs the plan and the moves: at least 1 s, 2 s of hops, and 3 s for
ten copies of 204 MiB through these tunnels. So the limit here is about 6 s, and the run took six times that.

| Seconds after the step | Half | 90% | Last |
|---|---|---|---|
| The plan is ordered | | | 1.5 |
| Destination validators start to download | 2.3 | 2.3 | 2.4 |
| They have their buckets | 5.7 | 6.7 | 8.6 |
| The 115 moves end | 9.6 | 11.6 | 12.4 |

Requests of the tour's first full window had a median of 3.4 s and a p99 of 36.3 s, and unrelated transfers a worst p99 of 9.4 s. The backlog was gone 43 s after the step, 8 s after the load had fallen.

| Seconds after the step | Machines | Computing, % | Kernel and packets | Disk | Stolen | Idle | Tunnel thread, % of a core |
|---|---|---|---|---|---|---|---|
| 0 to 8 | Validators | 30 | 37 | 3 | 8 | 23 | 64 |
| | Gateways | 22 | 25 | 0 | 10 | 43 | 78 |
| 9 to 19 | Validators | 36 | 36 | 1 | 9 | 17 | 63 |
| | Gateways | 38 | 27 | 0 | 8 | 27 | 92 |

While the buckets moved, a source validator used 0.8 of a core, and its protocol thread ran for 22% of the time and waited for a CPU for 44%. The last requests were those of the step's first seconds,
which waited in the gateways while newer ones passed.

## What stands in the way

- **These machines have no spare capacity at full rates.** After the moves they settled 120,000 to 150,000 requests/s, and rejected others, while 150,000 arrived. The gateways' tunnels were 92% busy, and the busiest validator machine 2% idle. So the backlog
  of the first 10 s drained slowly. At half the rates it was gone 5 s after the median move. The on-sale at 300,000/s exceeds A in the same way: its busiest machines were 4% idle.
- **Moves of this size take 7 to 11 s, at either rate.** The download takes 3.4 s at the median, near its limit. From there to the activation takes another 3 to 4 s, against 1 s on 8 cores. That is untraced, and is the next thing to fix.
  Less than 4 s also needs fewer bytes: a hot seller moves with the 24,000 wallets of its bucket.
- **With a site down, one shard fell far behind.** All nine moves above 21 s went to shard 5, and their buckets were unavailable for 36 s. It executed up to 75,000 entries/s long after the load, so we take it for the fee account's.
  No window covers fees, and the planner gives that shard hot buckets, since a fee is cheap on one machine. Without the site loss, removing the fees gained a fifth, in one pair of runs. So summing fees, or giving that shard no buckets, is still worth trying.
- **The planner can move too much.** In one of B's four runs of the new code, it moved 47 ordinary buckets off the stadium's shard 2.3 s after that sale opened. In another it moved 12 at the start of the load. Both are untraced.
