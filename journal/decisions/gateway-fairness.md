# Sharing a gateway with bots

## Problem

The gateway sent every request at once. One bot that ordered from a sold-out event of 256 ranges filled the queues of the
clients, the validators and a channel, and other callers' transfers timed out behind it.

## Design

A fair queue orders only what waits in it, so the question is how much to let into the ledger. These were compared by reasoning:

| Limit | Verdict |
|---|---|
| A fixed number in flight | 60,000 requests/s need 36,000, which is many seconds of expensive orders |
| One adaptive window | Requests to a shard that is down would fill it, and stop all others |
| A window per account | 2,000 bots get 2,000 windows |
| An adaptive window per pair of shards | Chosen. An outage or a hot seller shrinks only the windows through it. |

A timely result adds a slot while requests wait, and a late one removes one, so the window settles where half are late. A late
request gives up its slot, or a dead shard would hold it for minutes. A request keeps its slot when its caller stops waiting,
since a bot could otherwise pass with `wait_for: saved` or `timeout_ms: 1`. An account's first four requests skip the window.

## Measurements

`sdk/python/measure_bot.py`: 200 transfers in 10 s, with a timeout of 10 s, beside a bot on 64 connections with batches of 1,000.
2 shards of 4 validators of the previous release, a 50 ms round trip, and 32 cores at a load of 60 to 100. Old and new alternated.

| Flood | Timeouts, old | p50 and p99, old | Timeouts, new | p50 and p99, new |
|---|---|---|---|---|
| Sold-out orders | 15 | 0.83 s, over 10 s | 0 | 0.44 s, 2.8 s |
| | 3 | 0.72 s, over 10 s | 0 | 0.46 s, 2.1 s |
| | 0 | 1.11 s, 5.1 s | 0 | 0.39 s, 1.2 s |
| Duplicates | 1 | 0.29 s, 5.1 s | 0 | 0.32 s, 1.3 s |
| Invalid signatures | 36 | 0.36 s, over 10 s | 0 | 0.37 s, 0.6 s |

With current validators, single runs had no timeout, and a p99 of 5.2 s, 1.0 and 4.6 s, and 1.7 s.

## What the window alone did not do

- With the window only, 3 transfers timed out in one of three runs of sold-out orders, and 10 beside duplicates. Duplicates are
  answered quickly, so their window grows. A client's backlog and a validator's limits apply to a whole connection, which
  is the likely cause. Requests that skip the window now have two clients of their own, and no run had a timeout since.
- Validators throttle a connection for invalid signatures. The gateway verifies them itself, but only for a caller that has
  just sent one.
- In one run the machine was so busy that direct requests took 1.5 s, and the gateway settled 13,150 of 20,000/s. A limit that
  the ledger misses by itself would hold the window at its minimum for good. So the limit doubles while requests are late at
  the minimum, and halves again when they take under a quarter of it.

## Cost

At 20,000 transfers/s from one account, in three alternating runs of `measure_gateway`, the gateway's CPU per request rose from
30 to 35 µs to 43 to 45 µs. The profile is flat: two more client threads, and a future and two timers per request. The added p50
was 5 to 8 ms before and 3 to 9 ms after.

## Thousands of bots

Each of 2,000 bots had four requests that skipped the window. Now only an account's first recent one does, and the queue has the [ranks](bots.md) as its outer classes.
`measure_bot.py` on current validators, one run each unless there are two figures:

| Version | Load average | p99 beside sold-out orders | Beside duplicates |
|---|---|---|---|
| Ranks, and windows in the validators | 43 to 64 | 1.3 to 2.4 s, in three runs | 1.2, 2.3 s |
| A batch yields its thread every 16 requests | 25 to 29 | 1.16 s | 1.08 s |
| The window of orders starts at 256 instead of 2,048 | 21 | 0.66, 0.74 s | 0.49 s |

The slow transfers were all in the flood's first second. We blamed the gateway's threads first, and the gain of the second row may be only the lower load.

## The slowest requests

`mojave bench --gateways 1 --no-planner` with `bots.toml` scaled to 2 shards of 4, 2,000 bots and a flood of 25 s. The data was on tmpfs, and the 32 cores were shared. One run per row:

| Fans/s | Bots/s | Load average | Cores of the gateway and the archiver | p99 of fans | Slowest transfer | Slowest purchase |
|---|---|---|---|---|---|---|
| 1,000 | 0 | 120 | 0.4 | 0.42 s | 0.47 s | 0.49 s |
| 300 | 9,000 | 78 | 1.0 | 0.45 s | 0.42 s | 0.69 s |
| 300 | 9,000 | 37 | 0.9 | 0.47 s | 0.47 s | 0.88 s |
| 1,000 | 30,000 | 53 | 2.8 | 0.45 s | 0.41 s | 2.0 s |
| 1,000 | 30,000 | 42 | 2.9 | 0.58 s | 0.63 s | 5.4 s |
| 1,000 | 30,000 | 112 | 0.7 | 7.3 s | 7.7 s | 15 s |

Nothing was unresolved in these. Two more runs of the last row, with the planner and at load averages of 114 to 240, left requests unresolved; their commits alone took 1 s.
A run with all 40 validators, during which the load average rose to 183, also left those services only 1.0 core. It resolved every request, with a p99 of 21 s.

The slowest request took 8 to 11 s before cancelled calls left the send queue, at load averages of 87 to 115. Now only purchases are slow, unless the gateway lacks CPU time.

Six runs with 1,000 fans/s and 30,000 bots/s on 32 otherwise idle cores logged each request's rank and its wait for a window. The gateway and the archiver used 2.5 to 2.6 cores, and nothing was unresolved.
The rows cover the accounts with under 60 requests:

| Rank | Requests per run | p99 | Slowest |
|---|---|---|---|
| 0 | About 32,000 | 0.44 to 0.46 s | 0.50 to 0.62 s |
| 1 to 4 | 442 to 496 | 0.47 to 0.54 s | 1.1 to 2.1 s |

One or two requests per run took over 1 s. All were of returning fans, in the flood's first 1.5 s, when bots have the same ranks. Five waited 0.8 to 0.9 s for the window, and two were slow after it.
So light requests keep their latency, as promised.

On shared cores at a load average of 80 to 90, the same build got 0.9 cores, and light requests had a p99 of 8.8 s. The gateway must parse a request before it knows its rank.

The window's size now follows [measured rates and delays](gateway-flow-control.md).
