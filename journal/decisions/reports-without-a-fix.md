# Admitted weaknesses that were tried with real processes

The tester of gateways and SDKs tried the first four on a machine that other clusters shared.

| Report | Result |
|---|---|
| A faulty validator knows the UDP prefix, and can flood the validators' socket | Not shown: 200 of 200 transfers settled beside a flood from one core. A stronger flood, and handshakes from over 1,024 addresses, remain untried. |
| Anyone can use up a victim's daily quota of gifted tickets | Shown. Further gifts return to their senders, so none is lost. It is the documented price of a [bounded state](state-quotas.md). |
| An account without money can create permanent state | Shown: 43 MiB in 19 s, which agrees with that entry's estimate for one day's quota |
| A client's backlog times out although the committee has capacity | Inconclusive, at a load average above 150. In [another run](../bugs/late-watches.md) the committee had no idle capacity. |
| Moves off a saturated shard wait behind its receipts | Inconclusive. The tester of moves and the planner measured 1.1 s per move at 1,000 Mbit/s. At 12 and 7 Mbit/s the run had not drained after 170 s. |
| Under protocol 2, a seal without a quorum stops expiry | Shown by the tester of admitted bugs. A released protocol cannot change, so the fix is the activation of a later one, which `execution/pending_seals` tests. |
| A payment to an unknown account on a shard that is ahead gets `outcome_unknown` | Not shown with a lead of 48 hours: 40 of 40 payments and their resends got `unknown_recipient`. If the sender's own shard jumps, its records expire, and a returned payment has its outcome only there. |
| A rejected request uses none of the quota | By reading, except a payout of 0 that its recipient rejects. It has already stored its page on the sender, so the unit stays charged, as in the release with protocol 3. |

## Stalls and slow recoveries

These ran on 32 cores at load averages of about 100 to 270. Each `bench` run had 2,000 transfers/s and a round trip of 50 ms, and passed its check with nothing unresolved.

| Report | Attempt | Result |
|---|---|---|
| `collude` stalls a shard | 2 of 7 validators, for 540 s | Shown, and [a cause is fixed](../bugs/offer-exceeded-its-charge.md). Two later runs of 300 s with different seeds ran at once. Both had a p99 of 16 to 20 s in the same first 40 s, which their reports attribute to CPU and I/O pressure, and at most 2.1 s afterwards. One of them was repeated alone, and had 1.1 s in its worst window. |
| Memory does not level off under `collude` | The same runs | The largest validator had at most 1.20 GiB resident in 540 s. Correct ones had about 0.6 GiB after 230 s and 0.5 GiB after the fault's end. |
| The recovery after `collude` takes about 100 s | The same runs | Shown: 0.9, 29, 89, 105 and 141 s. In the two runs that were traced, a faulty validator had fallen behind during its attack and needed a snapshot, which took 17 and 97 s to download. The other six were ready, and latency was normal. The likely cause is that peers [charge repeated reads](../bugs/flooder-downloads-slowly.md) 64 times. |
| A stall of 10 s after a one-way partition | `scripts/test-partition`, with 8 inbound and 8 outbound partitions of 10 to 24 s | Not shown. Traffic resumed within 1.4 s, and execution caught up within 1.7 s. `scripts/test` now runs one partition in each direction. |
| A restart takes 30 s, or a machine is not ready after 60 s | Two runs, each with 20 kills of one validator in each of two shards, 15 s apart | Not shown. The median was 2.9 s, and 38 of 40 recoveries took under 10 s. One had not ended at the next kill, 10 s later, and counts as 22 s. It was not traced, and the second run took at most 5.7 s. |

The tester of the clients' record saw committees of 10 stall for 8 to 13 s when f lagging validators returned just as f others were killed, against 2 to 3 s without moves.
The logs show the [documented wait](../../docs/storage.md#staging-a-moving-bucket) of up to 5 s for each missed move. No promise bounds that time, so it is unchanged.

Behind 1 Mbit/s, an empty validator of a committee of 10 received 37 MB and was ready after 294 s, against 46 s in a committee of 4. It converges, and the cause of the further bytes was not traced.
At 100 to 200 kbit/s, a survivor's download outlasted step 1 of a restore in 5 of 6 runs. Nothing was lost, but the other survivor had every certificate.

## Leads on validators and restores

The fixer of validators and restores examined these.

| Report | Attempt | Result |
|---|---|---|
| After a [switch to TCP](../bugs/lossy-udp-avoids-tcp.md), an outage of TCP alone never returns the frames to UDP | Four validators and a gateway, with 30% of UDP lost for 14 s and then all TCP for 30 s. One run with the loss of UDP continued, one with it ended, and one without any. | No transfer settled during the outage. Without the switch they settled for 8 s more, until the connections timed out, since a path ends with its connection. All runs were back on UDP within 2 s of the outage's end. [Since fixed](../bugs/tcp-outage-after-switch.md), up to the connections' timeout. |
| A restore wrongly counts decided blocks that its host has not signed as discarded | By reading | The count is right. The other 2f+1 validators may have certified such a block, and nothing on the host shows whether they have. |
| `handoff_sources` is stale while shard 0 is down, and stalls a move or an audit | By reading | Neither uses it. Only a gateway has it, to order its queue and to tell whether a route is stalled. |

## A former Byzantine validator kept its committee busy

In one record, a validator ran `vary_delivery` and restarted as a correct one. It still had pending requests 63 s later, and its committee made rounds without blocks for 6 s.
Its peers may still have treated it as faulty. The cause is unknown, and one shorter run did not repeat it.
