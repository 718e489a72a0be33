# Goodput under overload

## Problem

`one-committee-peak.toml` ramps one committee to 600,000 requests/s. It settled 229,000/s in its best window, and then fell to
166,000, 116,000 and 71,000/s, with some seconds at zero. Admission worked as designed: validator memory stayed at 1.2 GiB, and the
excess got retry hints.

The collapse was in the clients. Each refused request retried on its own timer, so 4.8 million waiting requests meant millions of
refusals per second, which left the generator no time for new work. The requests that did get through were the oldest, and reached their
60 s timeout on the way. Old ids also cost validators more, since their records are no longer all in memory.

## Options

| Option | Verdict |
|---|---|
| A longer backoff | Retries still grow with the backlog. Not built. |
| A window of requests in flight per shard | Every path that ends a request must return its slot. Not built. |
| **A queue per shard that answers release, newest first** | Chosen. It needs no count, and is inactive without overload. |

The queue starts only after f+1 refusals of one request, so liars cannot start it. A congested channel has a longer retry hint and
bypasses it, or the requests to one dead shard would use up the releases of all others.

## Result

`overload.toml`, one run: a committee on 2 CPUs, offered 90,000/s for 10 s, about three times its capacity.

| Window | Offered/s | Settled/s | p99 of that window's requests |
|---|---|---|---|
| Before | 5,000 | 4,868 | 381 ms |
| Overload | 89,819 | 26,380 | Some time out |
| The next three | 5,000 | 21,114, 24,411, 20,198 | 2.8, 1.9, 4.1 s |
| The last two | 5,000 | 10,901, 12,001 | 3.4, 3.6 s |

There were 0.5 refusals per request; an earlier, different overload run without the queue had 7.7. The peak workload was not repeated.

Two things remained. Clients kept the committee saturated until their backlog was gone, so new requests waited in the validators for up to
the congestion delay. And goodput halved once the backlog was over 30 s old, the age at which records leave memory.

## Pacing the backlog by latency

Refusals start only at the congestion delay, so a sender that they alone limit holds the latency there. The queue now treats its backlog as
background traffic: an answer slower than 1.5 times the lowest mean latency releases 7/8 of a call instead of 9/8. New calls go ahead, on the
credit of the next block's answers. While they alone exceed the capacity the target is off, because large batches give the most goodput.

**The committee's capacity was about 40,000/s at some times and 25,000/s at others**; an unchanged binary showed both. We first blamed the
new datagram path, and switching it off changed nothing. Only rows that ran at the same time, on different CPUs, compare. One run each.

| Time | Variant | Settled/s under overload | Settled/s, next three windows | p99 of new requests, 10 to 30 s after | Timed out |
|---|---|---|---|---|---|
| Fast | Refusals only, newest first | 29,722 | 40,224, 41,642, 16,857 | 1,406, 1,932 ms | 0 |
| Fast | **Target 1.5** | 28,730 | 37,838, 37,656, 29,170 | 734, 495 ms | 0 |
| Slow | Target 1.5 | 23,127 | 22,430, 19,211, 22,388 | 861, 803 ms | 136,829 |
| Slow | Target 1.3, without the filters below | 25,537 | 19,449, 16,550, 13,936 | 618, 723 ms | 500,884 |
| Slow, alone | The final version | 21,498 | 17,683, 18,608, 26,529 | 756, 1,031 ms | 111,260 |

The p99 before the overload was 360 to 440 ms, and the first result above had 296,439 timeouts. Ten validators on 2 CPUs cannot have both the
latency of an idle committee and its full goodput: a round takes as long as its batches take to verify and execute. 1.5 is a compromise.

The backlog is released oldest first, which cut the longest latency from 48 to 32 s in the fast runs. That order had a flaw: once the oldest
calls were expiring, every released call timed out on its way. Calls in the last sixteenth of their timeout are now dropped.

## Old ids

A request whose id is older than the record cache cost a store read on each protocol thread, only to learn that it had no record.

| Option | Verdict |
|---|---|
| Prefetch on the compute thread | The same CPU time, and CPU is the limit. Not built. |
| Keep records longer | Over 100 bytes each. Not built. |
| **A Bloom filter per evicted slice of ids** | Chosen: 2 bytes per record, for ids up to 120 s old, within an eighth of the cache's budget. |

Two runs at the same time, with the backlog 40 to 57 s old:

| Filters | Store reads in the profile | Settled/s, last two windows | Timed out |
|---|---|---|---|
| Off | 21% | 12,592, 8,361 | 260,728 |
| On | 3.6% | 19,887, 18,443 | 143,913 |

## Letting a large backlog yield

At the target of 1.5, the p99 of new requests was still twice its normal value for the 50 s in which the backlog drained. We expected
refusals and their decoding to be the cost. A profile under overload has neither among its first 30 symbols: the queue keeps them rare.

| Share of the validators' CPU | Under overload | While the backlog drains |
|---|---|---|
| Compute thread, mostly signatures | 41% | 21% |
| Flush thread | 0 | 25%, in a sample that included a flush |
| Zeroing new pages, on any thread | 12.5% | 6% |

The page faults were a prefault that covered only half of the heap, which was fixed separately. The rest is useful work. At 5,000/s
the ten validators already use 1.1 of their 2 CPUs, and every further request lengthens the rounds. So only the backlog's rate is left to trade.

One run per row unless stated, each alone on an 8-core Zen 5 machine. The last three columns cover 10 to 50 s after the overload.
The p99 before it was 298 to 348 ms. The drift is how fast the base latency may rise.

| Target | A slow answer releases | Drift | Timed out, of 1.67 million | Settled/s | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| 1.5, three runs | 7/8 | 1 ms/s | 32,450 to 186,713 | 16,200 to 20,400 | 405 to 462 | 638 to 783 |
| 1.5 | 4/8 | 1 ms/s | 219,431 | 15,100 to 18,700 | 384 to 409 | 593 to 609 |
| 1.5 | 0 | 1 ms/s | 356,995 | 12,300 to 16,200 | 364 to 381 | 531 to 566 |
| 1.5 | -1 | 1 ms/s | 0 | 16,100 to 19,400 | 318 to 326 | 463 to 516 |
| 1.3 | 7/8 | 1 ms/s | 20,872 | 15,400 to 20,200 | 375 to 387 | 571 to 778 |
| 1.3, two runs | -1 | 0.1 ms/s | 676,936, 679,254 | 6,100 to 6,900 | 287 to 310 | 347 to 458 |
| 1.15 | 7/8 | 1 ms/s | 124,222 | 10,900 to 16,500 | 327 to 343 | 424 to 474 |
| 1.15, two runs | 7/8 | 0.1 ms/s | 546,970, 625,752 | 6,500 to 10,600 | 289 to 307 | 363 to 473 |
| 1.05 | 7/8 | 0.1 ms/s | 873,912 | 5,000 to 6,200 | 281 to 298 | 341 to 406 |
| **1.5 for 5 s, then 1.1**, four runs | 7/8 | 0.25 ms/s | 248,797 to 331,357 | 9,900 to 17,800 | 272 to 367 | 347 to 534 |

The committee's capacity varied from 24,000 to 37,000/s between these runs, and the row without timeouts had one of the fastest. Punishing
slow answers harder aims at the tail instead of the median, but it starves the backlog of a client whose latency merely jitters, so we kept 7/8.

The chosen row also charges a new call only 7/8 while the backlog yields, so slow answers to new calls do not take the backlog's credit.
A backlog that is mostly gone after the 5 s never yields, which keeps the outages of `fault-storm` and `shard-outage` at 0 unresolved.

The price is real: about 300,000 of the 1.1 million excess requests time out, against about 100,000. A client that prefers the latter sets
`ClientConfig::backlog_drain_time` to its maximum.

## The backlog starved

A cold start at 100,000 requests/s left 3,666 requests to time out after 60 s, while later ones settled at a p99 of 0.9 s. The base latency
came from the idle network, so under any real load every answer was slow and repaid only what a new call had cost. Slow answers also postponed
the probes. The backlog got nothing, however small it was.

| Option, compared on paper | Verdict |
|---|---|
| Strictly oldest first | Fair, but after a large overload new requests wait until the whole backlog is gone |
| A base latency that follows the load | The backlog's own traffic raises it, so it ends at the congestion delay |
| Pace the backlog to its deadline | A few hundred requests would wait 30 s for no reason |
| **One release per new call before the target applies, and turns once overdue** | A small backlog is gone within a few round trips. It also replaces the separate state for saturation. |

In the model of `crates/client/tests/client/overload.rs`, a shard of 2,000 requests/s:

| Load | Before | After |
|---|---|---|
| 6,000/s for 1 s, then 1,500/s at over twice the first latency; timeout 20 s | Timeouts | Longest latency 7.6 s |
| 2,600/s for 30 s; timeout 20 s | Timeouts; 59,718 executed in that time; 18,025 refusals | Longest 12.1 s; 59,718; 9,501 |
| 6,000/s for 10 s, then 400/s; timeout 60 s | Timeouts; 20,072 executed; 23,818 refusals | Longest 34.8 s; 20,072; 10,842 |
| The longest latency of new requests 1, 3 and 5 s after that overload; 220 ms before it | 930, 655, 425 ms | 620, 435, 325 ms |

Our first version had 57,534 refusals in the second row, and still timed out: with the target lifted, the probes added 1,600 calls/s to the
answers' releases. A slow answer now postpones them in any case, which is also why there are fewer refusals than before.
`overload.toml` was not repeated.

## A backlog whose bucket has moved

On 40 machines, a sale at 180,000/s overloaded one shard for 13 s, until its buckets had moved. The requests of those seconds then took up to 37 s, and
finished only when the load ended. Their queue was paced by answers of the old shard, or of orders to it, and no such answers came any more. In the client's
model they timed out. Queued calls now follow the move, and the model's longest latency is under 9 s for an overload of 5 s.

## A hot account beside the throttle

`hot-account.toml` on 8 vCPUs, which it nearly saturates. `0128b03` had a worst-window p99 of 1.7 s in one run. `b07b5ed` had 16.6 s on the machine's first run.
Two more runs had 12.9 s without the planner and 5.8 s with it, as the worst p99 of an interval of 5 s, with 97,000 and 43,000 refusals as `overloaded`. Nothing was unresolved.

The last run was slow only where the account's debits begin. That fits the [window for busy senders](../../docs/fairness.md#windows), which lasts until 6 s after the last occasional
user. The other two were also slow during the credits, which that does not explain. With the throttle unchanged, the slowdown ended with the fix in [late-watches.md](../bugs/late-watches.md).

The fixed thresholds of this entry were replaced by [measured windows](flow-control.md#the-second-attempt).
