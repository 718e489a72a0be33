# An overload through gateways sustained itself

**Found by** the stadium's run with a site loss on 70 machines. 1.3 million requests stayed unresolved, and goodput stayed at 22,000 to 45,000/s after the load had fallen. 70 s after the last request, each gateway still counted 16,000 to 38,000 queued requests.

**Causes.**

1. Each HTTP/2 call holds a clone of its connection's executor, which owns the calls. When a connection closed, its calls were never dropped, so their slots and memory were lost until a restart. Any caller that disconnects during a call caused that.
2. A gateway's client kept a request until its caller's timeout, or until a latency limit that grew with the overload. It sent requests that were 20 s old, whose callers had resent them elsewhere. Callers saw `timeout`, which the SDKs resend without a budget.
3. First requests without a route slot had no limit but that on calls, where each new one evicts the oldest. This is by reading.
4. A caller sends all heads of a burst before their bodies. Those could fill the buffers, which closes the connection, and its resends are the next burst. This is by reading too.

**Fix.** A connection's end cancels its calls. A request leaves every queue as `overloaded` after 60% of its caller's timeout. Every call that needs a window counts against the connections, and the retry delay grows to 6 s while those are full. A connection with 512 incomplete bodies gets refusals once the buffers are half full.

**Measured** on 8 Xeon virtual CPUs with crate-local LTO, one run each. 4 shards of 19 settle about 11,000 transfers/s, and get the rate below for 22 s through one gateway, which shares 4 CPUs with the generator.

| Rate | Fixes | Unresolved | Calls on failed connections | Settled/s in the 20 s after the overload |
|---|---|---|---|---|
| 14,000/s | A first version of 2, which the latency limit overrode | 50,221 | 0 | 1,400 to 3,200 |
| 14,000/s | 2 and 3, and other changes to clients and validators | 0 | 0 | The backlog ended after 11 s |
| 19,000/s | 2 and 3 | 418,729 | 7,962,903 | Under 3 |
| 19,000/s | 2 to 4 | 401,192 | 2,868,425 | Under 250, with 6.4 GB of memory |
| 19,000/s | All | 26 | 468,049 | 6,100 to 12,400 |

We took the fourth cause for the main one, until a thread sample showed idle clients in a growing process. During the last run's overload, goodput was still only 4,200 to 8,800/s, and we did not trace why its connections failed.

**Tests.** `closed_connection_frees_the_slots_of_its_calls`, `requests_that_an_overloaded_shard_cannot_take_end_as_overloaded`, `first_requests_beyond_the_route_slots_are_refused_once_they_hold_their_connections` and `burst_of_heads_is_partly_refused_and_its_connection_stays_open`.

**Cost.** A request that would have been sent in the last 40% of its timeout is refused and loses its turn. By default, 24,576 HTTP/2 calls may need a window, instead of 49,152.
