# Admitted weaknesses that were tried with real processes

The tester of gateways and SDKs tried the first four on a machine that other clusters shared.

| Report | Result |
|---|---|
| A faulty validator knows the UDP prefix, and can flood the validators' socket | Not shown: 200 of 200 transfers settled beside a flood from one core. A stronger flood, and handshakes from over 1,024 addresses, remain untried. |
| Anyone can use up a victim's daily quota of gifted tickets | Shown. Further gifts return to their senders, so none is lost. It is the documented price of a [bounded state](state-quotas.md). |
| An account without money can create permanent state | Shown: 43 MiB in 19 s, which agrees with that entry's estimate for one day's quota |
| A client's backlog times out although the committee has capacity | Inconclusive, at a load average above 150. In [another run](late-watches.md) the committee had no idle capacity. |
| Moves off a saturated shard wait behind its receipts | Inconclusive. The tester of moves and the planner measured 1.1 s per move at 1,000 Mbit/s. At 12 and 7 Mbit/s the run had not drained after 170 s. |
| Under protocol 2, a seal without a quorum stops expiry | Shown by the tester of admitted bugs. A released protocol cannot change, so the fix is the activation of a later one, which `execution/pending_seals` tests. |
| A payment to an unknown account on a shard that is ahead gets `outcome_unknown` | Not shown with a lead of 48 hours: 40 of 40 payments and their resends got `unknown_recipient`. If the sender's own shard jumps, its records expire, and a returned payment has its outcome only there. |
