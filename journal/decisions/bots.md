# Fans beside bots

## Problem

`bots.toml` has 2,000 bot accounts that offer 30 times the fans' rate. Validators admitted everything until a commit took 600 ms, and then refused every
busy connection, a gateway's too. A purchase has three commits. A refusal also put all accounts of a client into one queue.

## Who is a bot

| Class of the fair queue, compared on paper | Verdict |
|---|---|
| Connection | The fans' gateway is one of 24 connections, and gets a 24th |
| Account, by pending requests | A bot has 3 pending at a validator, and a fan 1. In a short queue each has one job, so the drop from the longest is random. |
| Account, with equal rates | The promoter's refunds need 75/s per account, so 2,000 bots would get 150,000/s |
| **Rank by history, then credential and connection** | A rank with little demand never waits, wherever the bots are. Orders have lanes of their own, so refunds do not compete with them. |

Counts age by requests and not by time, which needs no timer and works at any rate. They are exact: 5,000 bots would fill 15% of a sketch of that size.

## How much to admit

A fair queue orders only what waits in it, and the validator reads no clock of its own load. So busy senders have a window that follows the latency.
The seller's shard cannot refuse a receipt, so its load must show at the buyers' shards. The channel's acknowledgement is replicated state that no client
can delay, and every order causes a reply that carries it. Transfers cause none, so they hold their slot only until the commit.

In `simulator/tests/simulator/bots.rs`, two shards of four with uplinks of 1 MB/s take 300 purchases/s of fans and 9,000 requests/s of bots. The p99 of fans, in ms:

| Version | Bots order | Bots transfer |
|---|---|---|
| Target 1.5 times the lowest sample, at least 100 ms more | 1,050 | 1,320 |
| 1.2 times the lowest mean | 1,090 | 1,910 |
| And the smallest window until there is a base latency; twice as long a quiet start | 930 | 1,010 |

The tighter target at first made it worse. The first orders of a sale are the flood's, so the base was measured under the initial window, and was too high.
The lowest sample is no good base either: the wait for a vertex alone puts the mean a third above it.

The test has uplinks of 1.5 MB/s. At 1 MB/s the smallest windows alone were about half of the capacity.

| Flood | p99 without the windows | With them | Entries without | With |
|---|---|---|---|---|
| None | 620 | 620 | 8,209 | 8,209 |
| Orders | 2,080 | 800 | 105,265 | 30,291 |
| Transfers | 1,050 | 840 | 80,241 | 50,651 |
| Sold-out orders through the fans' own client | 2,290 | 770 | 117,339 | 27,035 |
| Duplicates | 1,030 | 710 | 44,441 | 17,672 |
| Ever new unknown accounts | 1,040 | 880 | 8,250 | 8,247 |
| Bad signatures that name the fans | 620 | 630 | 8,209 | 8,207 |

## Ordinary traffic must not wait

In the on-sale, refunds from 8 accounts are 73% of one shard's transfers, by calculation, and a saturated machine is always above the latency target.
So the window applies only from a busy share of 90%, and only while there are occasional users to protect.

## The start of a flood

Our first rule let an account's first two requests pass. At 6 requests/s per account and validator, the busy share then reached 90% only after four requests
of each bot at each validator. On real processes, 2 shards of 10 with 4,000 fans/s and 120,000 bots/s, on a shared machine; one run each:

| Version | Load average | p99 of fans' writes | Worst second |
|---|---|---|---|
| No windows | 28 | 24,772 ms | 25,082 |
| Two light requests | 18 | 2,382 | 3,677 |
| One, and a bound on busy requests before the flood is detected | 41 | 687 | 814 |

With 4 shards of 4, the last version had 704 ms. At load averages of 60 to 170 the validators got about 3 cores, and the p99 was seconds with or without bots.

## Clients

Validators decide the shares, so a client only has to keep a refused class from blocking the others. A queue per rank broke one of the overload tests:
a bulk sender's rank rose, and its new calls overtook its own backlog from another queue. All ranks from 4,096 requests on now share one.

A real run with a cold start then showed two more faults: its first requests took 32 s, and later ones 0.5 s. Validators had refused its repeat senders, since
the mean number of light requests starts at 0. They now hold nothing back while most requests are light. And the client gave a backlog one release per new
call of its own class only. With new calls of any class, the longest latency in the model fell from 38.2 to 8.4 s.

## Sold-out orders

| Option, compared on paper | Verdict |
|---|---|
| The buyer's shard rejects them | The issuer may add seats, so that needs the handshake of a cancellation with every shard |
| The gateway rejects them | The order may be the resend of a successful one, and the answer would have no proof |
| **The gateway gives those of busy senders its smallest window** | Each still gets a certified result, and the excess costs validators nothing |

The fixed thresholds of this entry were replaced by [measured windows](flow-control.md#the-second-attempt).

## The rules in release 0.2.0

A connection is **wasteful** while over two thirds of its recent requests had no effect: bad signatures, unknown keys, unusable ids and replays.
Its requests are then counted apart, none is light, and they share no rank with those of other connections. The wasteful connections of a credential share one limit of 500 bad signatures per second.

### Windows

Light requests need no slot. Busy ones share a window per **lane**:

| Lane | A request holds its slot until | Initial window |
|---|---|---|
| Orders and refund claims, per shard of the seller | That shard has acknowledged it, which takes about as long as a purchase | 512 divided by the number of shards; a third of that for the own shard |
| All other requests | Its commit | 512 |

| State of a lane | Slots for busy requests |
|---|---|
| No occasional user had a request committed in the last 6 s | No limit, so a bulk sender gets the whole throughput |
| At most half of the requests are busy | No limit |
| More are | The initial window, and three per light request in flight |
| Flooded: from when 90% of the requests are busy, until under 50% are | The window, and one per light request in flight |

In a flood, the window follows the latency. It aims at 1.2 times the lowest mean, and at least 30 ms more, and does not fall below an eighth of its
initial size. So bots get the spare capacity, and a bulk sender beside other traffic gets somewhat less than an idle network would give it.

Requests without a slot wait in a fair queue: in turns by rank, then by credential and then by connection. It holds what half a commit frees, and its
longest class loses the overflow, as `overloaded`. The validator's [windows](../../docs/flow-control.md#a-validators-windows) apply afterwards, and a request that they refuse does not count for its sender's rank.

### A hot seller

When a shard is late, the [window of its channel](../../docs/flow-control.md#who-is-refused) refuses the requests for hot accounts as `channel_backlog`, light ones too. That covers orders,
seat holds and payments, and any number of sellers. Requests for the other accounts of that shard go on.

### Limits

- The first request of each bot account at each validator is light. So a flood starts with a burst of ten requests per account.
- Until the bots' ranks have risen, returning fans share ranks with them. Beside 30,000 bot requests/s in one gateway, that lasts 1.5 s, in which such a purchase takes up to 2.1 s.
- Bots that spread over more than about 15,000 accounts per shard look like fans. Only the validator's windows apply to them.
- A bulk sender that starts within 6 s of other traffic is held to the window until then.
- Receiving and refusing a request still takes CPU time. A gateway needs about 2.6 cores for that flood, and with one it delays all callers by seconds.
