# One rule for a gateway's windows, and no waiting for a stopped shard

## Problem

- A window gained or lost one slot per result, against a limit of 1 s, so it settled where half of its requests took that long.
- A route had four windows for [hot sellers](../bugs/hot-seller-filled-gateway-window.md), so a fourth hot seller delayed all other sellers.
- A call for a stopped shard held its connection for 10 s, and then again. With one of four shards down at 8,000 requests/s, a shared pool settled nothing after 19 s.
  HTTP/2 alone did not help: the calls filled its limit on streams instead.

## Windows

A window now takes its size from `mojave-flow`, as validators do. These options for hot accounts were compared by reasoning:

| Option | Verdict |
|---|---|
| A window per counterparty | A bot gains slots by naming counterparties |
| Only turns by counterparty in the queue | A turn needs a free slot, and a hot seller's refused orders keep theirs |
| Those turns, and a reserve of which a counterparty may use a quarter of the free part | Chosen. It needs no list of hot accounts, covers payments too, and gives a bot a quarter more slots instead of four times as many. |

An account's first request still needs no slot, so a sudden crowd of fans does not wait for a window to grow. Validators limit those.
A window is kept while idle, since its base latency is worth keeping. A timely first round trip sets that base, or each new bulk sender would wait for a probe.

Removed: `LAST_WINDOW_INDEX`, `HOT_REQUEST_COUNT`, the window of seat holds, and the streaks that doubled and halved the limit.

## Stopped shards

An overdue quorum read alone does not show an outage, since an overloaded shard delays reads, and refusing all its requests would waste its capacity.
So the shard must also have certified no request for as long. The source of a handoff ends no call early: while the control shard is down, the gateway cannot learn that the handoff is done.

Quick errors mean more resends, so `retry_after_ms` grows with the outage.

## Resends of the SDKs

A refused request was resent about once a second until its timeout, so resends grew with the backlog. Now each result pays for two resends after `overloaded`,
beyond 100 per second. With one per result, a backlog would gain only those 100 per second after the overload.

## Measurements

`mojave bench` with a 50 ms round trip. Each pair is one run of both versions at the same time, on 32 shared cores at a load average of 30 to 37. The new build had no LTO.
Every check passed, with nothing unresolved.

| Workload | Figure | Before | After |
|---|---|---|---|
| 2 shards of 4, one gateway, 1,000 fans/s beside 30,000/s from 2,000 bots | The fans' p50 and p99 | 235, 511 ms | 247, 529 ms |
| | Entries executed | 2.46 million | 2.27 million |
| 4 shards of 4, two gateways, 8,000/s, one shard killed for 25 s | Settled/s about 7, 12, 17 and 23 s into the outage | 4,676, 1,032, 1,267, 0 | 4,404, 5,255, 3,770, 3,946 |
| | p99 of the requests that the outage does not involve | 16.9 s | 4.8 s |
| | p99 of all | 26.6 s | 30.4 s |

The backlog ends about 4 s later than before, probably since the gateway must notice the recovery and its callers then wait out `retry_after_ms`.
The generator's one thread also sends every resend, and sent 13% of the requests late, against 41% before.

At a load average of 400, with commits of several seconds, the first workload left over 200 requests unresolved. The old version was not run beside it.

## Sustained overload, and a rise in latency

`measure_overload` offers batches from 1,024 busy accounts without resends, with the default timeout of 10 s. Both gateways used the same ledger, protocol 4's release with 2 shards of 4 at a 50 ms round trip.
A cap of 20 Mbit/s per validator limited it to about 6,000 transfers/s.

At 15,000/s on a busy machine, both gateways fell from that to about 1,000/s within 15 s. A queue of 16,384 took as long as the timeout to drain, so requests were sent just before their callers left.
A standing queue now takes only what it drains in 2 s. A lower limit evicts nothing by itself, so a bulk sender's burst still completes.

A model of the window also showed that a full window with a raised base latency of 1 s spent 3 s of every 16 in its probe. Its test passed for only 5 of 16 phases of the wall clock.
A probe at three quarters of the window every 6 s, and a whole one only if the latency then falls, gave 88 to 95% of the capacity in all of 120 phases.

These are the ranges of three alternating runs on 32 cores, with both changes, over seconds 15 to 30. The scenarios ran at the same time, five beside the old gateway and ten beside the new one, which may lower the new rates.

| Offered | Settled/s, old | New | Median wait of a 5 s window, old | New | Other users' worst p99, old | New |
|---|---|---|---|---|---|---|
| 12,000/s, 2x | 5,000 to 5,500 | 4,900 to 5,400 | 1.1 to 6.1 s | 1.8 to 2.8 s | 0.7 to 0.8 s | 0.8 to 1.1 s |
| 30,000/s, 5x | 5,400 to 6,200 | 4,500 to 5,100 | 3.4 to 4.4 s | 1.6 to 2.3 s | 0.7 to 0.8 s | 0.9 s |
| 6,000/s to one account | 4,800 to 5,600 | 4,000 to 4,400 | 0.4 to 0.6 s | 0.5 to 2.1 s | 0.7 to 1.1 s | 0.6 to 0.8 s |
| 15,000/s to one account | 4,500 to 4,900 | 4,200 to 4,600 | 3.3 to 4.4 s | 2.1 to 2.9 s | 0.7 to 0.9 s | 0.7 to 0.8 s |

So the new gateway halves the wait at 5x, and settles up to a quarter less. It is worst near capacity on one account. That cause is not found.

With a sync time of 200 ms for 20 s, at 6,000/s without a tight cap, both gateways settled only 170 to 940/s, and recovered within 10 s. A direct client's p99 was 4 to 6 s then.
On a busy machine, the new gateway without any window did no better against new validators, so the limit is probably in the client or the ledger.
