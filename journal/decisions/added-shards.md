# Adding and retiring shards

## Problem

The number of shards was fixed by genesis, so no capacity could be added for a tour. About 270 places read it, and stored ownership is a difference from
`bucket % shard_count`.

## The model

`move-model/src/shard_set.rs` adds one shard and retires another while a cancellation spreads, the bucket moves and two credits follow it. Each of five rules, left out, gives a counterexample.
The first version always started the bucket on the issuer's shard or with the issuer on the control shard, and then the wait for all introductions looked unnecessary. It is needed
once the issuer's shard is neither the source nor the control shard.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| The new shard's first state | Empty, at epoch 0. Every shard's first message to it has the ownership, the configuration and the governance. | State in the proposal: buckets move between its approval and its submission. Only the control shard sends it: another shard's marker may arrive first, and channels cannot wait for each other. |
| A cancellation that overlaps the addition | Each shard sends all that it knows, and the new shard stages no bucket before it has heard from all | All cancellations through the control shard's log: two more hops for each, and none settles while that shard is down. Adding the new shard to each pending cancellation: it works too, but draws and order rates would each need the same. |
| The validity of its bundles | They always carry their committee record, and a bundle without one is invalid | Looking the committee up: validators learn of the shard at different times, and would disagree on a batch |
| Its first view of other committees | The proposal names their current records | Following the chain from genesis: until it has, retired keys could send it money, or another chain |
| The shard count in a process | Fixed in each `Network` value. The relay and the client core swap theirs, and services start again. | A count that grows inside a shared value: every vector by shard would be one unchecked index from a panic |
| Filling | The planner evens out bucket counts, after load and sales | The load rule alone: on a quiet network no shard is hot, so capacity would arrive only during the peak |
| When no receipt can reach a drained shard | It probes every peer, whose reply follows all that it sent under an older map | The epoch of each peer's last marker, as in the model: the same fact, but state on every shard for a rare event |
| The last acknowledgement | The retirement is an epoch with the shard's final totals, at which each peer discards its channel | Waiting for it: the shard could never know that it may stop |
| Its share of the sums | The audit uses the recorded totals | Moving them into the control shard's header, which would then no longer follow from its own entries |

## Measurements

One run of a reduced `elastic-on-sale`: 3 shards of 4, 100,000 wallets, 1,500 requests/s for 80 s, 50 ms round trips. The build had no LTO, and other work kept the machine's
load average near 90 on 32 cores, so the latencies say little. The check passed with nothing unresolved.

| Step | Duration | Longest time between two blocks |
|---|---|---|
| Add two shards, 4 s apart, until each has 819 buckets | 38 s and 34 s | 720 ms |
| Replace a member of the hot shard, and of the control shard | 2.7 s and 2.5 s | 574 and 577 ms |
| Drain a shard of about 820 buckets | 17 s | 168 ms |

The planner waits for each batch of `max_concurrent_moves` before the next, and a move took 1.4 s at the median. The worst window, the first, had a p99 of 1,965 ms.
On an idle network with 1,024 concurrent moves and a retention of 8 s, filling took about 7 s, draining 6 s, and the retirement 3 to 6 s more.

## A copy to a new network

`--as-new-network` first refused a network with added or retired shards, which could then run no drill.

| Option | Verdict |
|---|---|
| Make every shard a shard of the copy's genesis | Stored ownership is a difference from that of genesis, so each shard's row would have to be rewritten. |
| **Keep them added, with the copy's members in each addition** | The state stays as it is. The additions have no approvals, so only the copy's `genesis.json` proves them; a verifier needs that file after any restore. |

An epoch marker or a scheduled handover in the cut would bring production's keys into the copy, also without an added shard. The plan refuses such a cut, which lasts for a few blocks after a proposal. No test reaches that refusal.

## Not built

- A restore takes the set of shards from `genesis.json`, and refuses a cut with another. It could read the additions from the archive instead.
- The Python checker knows nothing of proposals.

## What failed

- The new shard stalled in the simulator after an earlier handover: handovers are announced only to the validators that exist then. A validator now starts an exchange with each new peer.
- The planner took the empty shard for one that is down, since it reports no load.
