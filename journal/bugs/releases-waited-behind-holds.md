# Checkouts lost their holds in an unannounced sale

**Found by** a tester of overloads, a model.

**Symptom.** In a sale on one shard, with holds of 10 s, 3,000 to 28,000 requests were rejected as `hold_not_found`. Each was sent within 5 s of its hold's outcome.

**Trace.** We guessed that confirmations preceded their grants and backed off. The report now says [when each lost hold ended](../../docs/benchmarks.md), and showed that this was the small part.
One run each on 8 Xeon virtual CPUs, with crate-local LTO:

| Run | Request | Ended before it was sent | Before it was saved | Afterwards | Longest latency |
|---|---|---|---|---|---|
| Direct, 17,000 checkouts/s | 204,035 confirmations | 0 | 33 | 8 | 9.4 s |
| | 28,836 releases | 0 | 2,659 | 503 | 34.8 s |
| Through a gateway, 6,000/s, with a first version of the limit for hot shards | 71,904 confirmations | 379 | 523 | 74 | 15.8 s |
| | 10,317 releases | 56 | 692 | 10 | 18.4 s |

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A release was an ordinary request for the hot account, so it waited behind all new holds, and its seats stayed off sale | One whose seats all have a grant passes the windows. It uses those grants up, so a hold still exempts one request per seat. Clients and gateways do not queue it. |
| A confirmation that preceded its grant backed off for up to 2 s | Clients retry it every 200 ms |
| The grant and then the confirmation each waited 2 to 3 s in a channel | The [limit for a hot shard](../decisions/hot-shard-limit.md) |
| A validator that did not have the grants in its caches treated a confirmation as an order, on each retry. By reading; we did not count these. | Before it refuses one, a job reads its rows. Such reads are paced per client, so forged confirmations gain nothing. |

**Result.** With the changes to moves, plans and clients, no hold was lost in any of 6 direct runs. Through a gateway, four runs of different settings lost 0, 1, 75 and 201; the last two had a stricter limit that was not adopted. These runs preceded the last fix of the table. With it, two direct runs and two through a gateway lost none.

A caller has at most 16,384 calls on one connection to a gateway. When waiting holds filled it, its confirmations waited in the caller, where no exemption helps.
So a connection with 14,336 calls in progress now gets `overloaded` for any request but the confirmation or release of a granted hold. We tested that rule with silent validators, and did not measure it in a sale.

**Limit.** A confirmation still waits in the channel to a saturated issuer, since channels keep their order.

**Cost.** A release needs a look-up of its grants at admission. A refusal of a confirmation may come one disk read later. No block changes.

**Tests.** `a_release_of_granted_seats_is_exempt_once`, `granted_confirmation_and_release_pass_a_full_window_and_forged_ones_do_not`, `waiting_submissions_leave_streams_of_their_connection_free`, `crowded_connection_takes_only_the_confirmation_of_a_granted_hold` and `lost_hold_counts_in_the_stage_in_which_it_ended`.
