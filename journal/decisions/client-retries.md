# When a client resends, and to whom

**Problem.** With 2 of 10 validators accepting and dropping requests, a fifth of the submissions and a fifth of the
watches vanish, and the p99 is whatever the client does about it. A short fixed timeout fixes that, but it multiplies the
load exactly when a shard stalls.

**Choice.** The timeout follows the measured latency, but it fires only with evidence that the shard is moving: it has
answered a request that was sent later. Without that evidence, resends are limited to 100 per second and shard, and the
first answer releases the rest. A silent validator becomes a suspect, loses all its requests at once, and is tested with
duplicates only.

## Each part by itself

Measured in the model of `crates/client/tests/client` (virtual time, 50 ms round trip, 2 shards of 10, 2,000 cross-shard
transfers/s). Two validators per shard fall silent 0.5 s into a 10 s window. Without faults, p50 is 362 ms and p99 389 ms.
Each row removes one part. These runs precede the stricter evidence of the next section.

| Variant | p99, ms | Max, ms | Resends |
|---|---|---|---|
| All parts | 628 | 720 | 411 |
| No suspects; timeouts only | 1,200 | 1,994 | 8,273 |
| A suspect's other requests wait for their own timeouts | 650 | 1,138 | 415 |
| A resend may go to a validator that has not answered recently | 630 | 861 | 415 |

When a shard stalls for 5 s under 6,000 requests, the client sends 6,535 submissions. Without the rate limit it sends
17,520.

## Wrong guess: silence is rare among honest validators

The first rule suspected a validator as soon as any peer had answered a later request. On real processes (2 shards of 10,
4,000 requests/s, 0.5% loss, 2 withholding from 10 s on, 30 s) a slow commit often delivers one author's vertex and holds
back those of six others. All six became suspects, and all their requests were resent. Watches that were merely late
added further suspects.

Now silence counts only once 2f peers have answered, and a watch counts as missed only if its block is at least two
heights old. One run each, on a machine that was shared and oversubscribed:

| Rule | Suspicions | Resends away from honest suspects | p99 per 10 s window, ms |
|---|---|---|---|
| Any peer has answered | 58 | 6,432 | 947, 894, 509 |
| 2f peers have answered | 37 | 3,823 | 780, 784, 516 |

A second run of the first rule had 11,604 such resends. A second run of the new rule met a load average of 190, with a
commit p99 of 4.3 s, and says nothing about the rule. The remaining false suspicions cost about 3% extra messages.
Waiting another 100 ms before the mass resend would save some of them and add that time to the p99 at the onset of a
fault; it was not tried.

## Watching the recipient at once or after the first certificate

Sending the watch only once the request is saved gave the same p50 in the model, because one round trip is shorter than
the second hop. Its p99 in the window above was lower, 404 against 628 ms, and its maximum higher, 773 against 720 ms:
fewer watches are open on a validator at the moment it falls silent, which moves their share just under 1%. The early watch
stayed, because the final answer then does not depend on the sender's validator answering promptly. The two were not
compared on real processes.

## What the slowest 1% wait for

We traced every message of every request: 4 shards of 10, 12,000 requests/s for 9 s, a promoter at 20%, and 2 validators per
committee that start to withhold at 5 s. We expected the client's timeouts to dominate. They do not.

| Client | p99, ms | p99 without the requests that left a withholder | Their share of the slowest 1% | Wait of a lost submission, p50 / p99 |
|---|---|---|---|---|
| Timeouts and suspects | 1,378, 1,211 | 1,313, 1,170 | 36%, 18% | 225 / 377, 247 / 1,050 |
| With pings | 1,165, 1,357 | 1,113, 1,322 | 26%, 9% | 212 / 384, 252 / 409 |

The others waited for honest validators, whose commits stalled. So no client could have lowered this p99 by more than 35 to 65 ms. When
one validator was killed, the closed connection moved its requests at once, and the slow requests again waited for commits. During moves,
the slow requests were mostly purchases with no refusal and no resend.

## Pings

The timeouts need a later request to be answered, so they wait while the shard is stalled, and the start of withholding is just when it
stalls. In one trace a watch stayed on a withholder for 1,663 ms. A ping needs no commit.

| Option | Verdict |
|---|---|
| An acknowledgement of every submission | A write per turn and validator, and no better against a validator that acknowledges and drops |
| Every request to two validators | Doubles the cost of ordering and verification |
| **A ping in the next write after a silence** | Chosen. A validator that replies with every block is rarely pinged. |

On real processes the median wait did not change, and the worst case went (the table above). In the model, at 1,000 requests/s:

| Two validators per shard | Requests slower than normal | p99, ms | Max, ms |
|---|---|---|---|
| Fall silent | 46 | 389 | 659 |
| Answer pings and drop requests | 206 | 639 | 1,145 |

The `withhold` fault is the first kind. An adversary would choose the second, which only the timeouts catch.

With pings, a suspect that still replies is probably honest, so it keeps its other requests for one more margin. In two runs each,
resends away from honest suspects fell from 630 and 1,097 submissions to 0, and the p99 stayed within its noise (941 and 1,109 ms
before, 1,020 and 1,096 after).

## Refusals during a move

A bucket is unavailable for 250 to 600 ms, and the backoff had doubled to as much by then. The first 12 refusals are now retried within
5 ms, so a submission arrives within one round trip of the activation. A test checks that in the model; the few requests concerned do not
show in a real p99. Holding them at the destination would save half a round trip more, but the client's timeouts would take the silence for
a fault.

## CPU

A cross-shard transfer costs the core 5.6 to 8.5 µs besides signing, at 50,000 requests/s, and a read 0.65 to 1.0 µs. These
are wall times on a machine with a load average of 40 to 130. The aim was 3 µs per request. The largest item is SHA-256 for
two Merkle paths. Hashing each path only up to where it joins the previous one in its reply brought 8.1 to 9.8 µs down to
5.6 to 6.2 µs in consecutive runs. Hashing 16 paths at a time is the next step; signing costs more than all of this.

One committee of 10 served 100,000 reads/s at a p99 of 133 ms (50 ms round trip) on 1.7 cores, with 0.7 cores for the
clients. With turns of 4 ms, and 1,000 transfers/s besides, the p99 is 138 ms on 2.1 cores, with 0.8 for the clients.
[client-cost.md](client-cost.md) has the later work on writes.

## Requests that lose more than a round trip

The p99 of an on-sale's worst window leaves about one round trip above the floor. `print_delay_table` in the client's model compares each request
with the same one in a warm run without faults: 2,000 requests/s on two shards, a third of them purchases, and the link emulation's model of TCP.
The figures are the share of a 10 s window that lost more than one block of 55 ms, over five runs. The model's consensus never stalls.

| Case | Before | With backup watches | And the three changes to pings |
|---|---|---|---|
| 0.5% loss | 1.51% | 0.25% | 0.22% |
| 2 of 10 start to withhold | 0.67% | 0.39% | 0.24% |
| 3 of 10 start to withhold | 1.05% | 0.64% | 0.40% |
| Both the loss and those 3 | 2.85% | 0.94% | 0.72% |
| A new client; 3 withhold already | 0.30%, up to 440 ms | 0.24%, up to 440 ms | 0.10%, up to 110 ms |
| A new client without connections | 0.32%, up to 110 ms | The same | The same |

We expected the withholders to dominate, but they affect one window. Lost replies affect all: a reply has several packets, and delays the next one too.

**Backup watches** go out when the request is saved, so a refused request costs nothing, and the primary validator's first answer still measures
its health. They raise the watches per request from 0.67 to 1.65, and leave the writes at 0.44. On real processes (2 shards of 10, 16,000 requests/s,
0.5% loss, three alternating runs) validators spent 430, 431 and 462 µs per request without them and 415, 466 and 445 with them, and the generator
19 to 21 µs either way. That machine had a load average of 30, and its latencies say nothing.

**The changes to pings** were measured together: a ping as soon as a validator misses a block that 2f peers answered, a timeout of 2 instead of
2.5 round trips with rerouting every 4 instead of 20 ms, and a first ping to all. Our first test for a missed block took the replies to pings, a
millisecond apart, for two blocks. The peers' replies must now be half a block newer.

What remains at the start of withholding is the submissions of the 100 ms around it. A ping with every write would halve them by our estimate, but
adds a reply to every write, and a timeout of little over one round trip would duplicate submissions after each lost reply. It was not built.

## Refusals led to the withholders

A request avoids the validators that it has tried. One that polled a moving bucket had tried all seven honest ones after 385 ms, and then went to each
withholder, with a doubling timeout. In the model it settled 8.8 s after the bucket's activation. It now cycles through those that reply, and settles within
a round trip of the earliest possible time. Requests that an overloaded shard refused had the same fault.

## The rules in release 0.2.0

A request goes to one validator of the sender's shard, among those that consensus marks as eligible and that answer. If
the last hop is on another shard, a `Watch` goes there at the same moment, so that shard answers directly. Validators
take turns, and each turn is one write of up to 32 messages. A validator answers with one message per block, which has
the certificate, the watched entries and one Merkle proof for all of them.

A client that gets 8 or more entries in one reply asks that validator for **tentative replies**: when the validator signs a block, it sends the header, its signature and the
final entries. The client assembles and verifies the certificate from 2f+1 of those, one delay before the usual reply arrives.

Once a request is saved, a **backup watch** for its last hop goes to a second validator, so that one lost reply or silent validator
costs nothing. It only joins a write that happens anyway, within a third of the usual save latency, and is omitted under overload.
The first concurrent requests to a shard ping all of its validators, which opens the connections and finds the silent ones.

| Event | Reaction |
|---|---|
| A validator with two unanswered messages is silent for a third of the usual save latency | A ping goes with its next message. It gets no new messages while the ping is late. |
| It misses a block with which 2f others have replied | It gets a ping at once, and no new messages until it replies |
| The ping is unanswered for two round trips, and 2f others have replied since | All its requests and watches are sent elsewhere |
| An answer is later than usual, and the shard has answered later requests | Resend to another validator, after about 1.6 times the usual latency |
| The same, and 2f others have answered while this validator has not | It becomes a suspect. Unless it answers within another half of the usual latency, all its requests are resent. |
| A closed connection or an invalid reply | It becomes a suspect, and all its requests are resent at once |
| The whole shard is silent | At most 100 resends per second, until the first answer. The first also reads the ownership map from the other shards in turn, until one has a newer map, in case the account has moved. |
| `overloaded` | Another validator at once, then the validator's hint within an exponential backoff of up to 5 s. Once f+1 validators refuse its class, that gets a [send queue](../../docs/flow-control.md#clients). |
| `wrong_shard`, `migrating` | That call follows the hint: at once, then 11 times after 5 ms, then with backoff. It cycles through the validators that reply. The routing table changes only by a quorum read. |

At a 50 ms round trip, a silent validator is replaced about 160 ms after it stops. One that answers pings and drops
requests costs each of them one resend timeout, until it is a suspect.

No call depends on a suspect while f+1 other validators remain. A suspect is tested with a duplicate, at intervals that
grow from 0.5 s to 16 s.

Concurrent reads share a probe that starts after they do, and up to 256 queries share one message. A read takes two
round trips. Look-ups of records may need a shard that is down, so they share a message only within one bucket, and only in their first attempt.

An answer of the wrong kind, or about another ticket, bucket or shard, counts as an invalid reply. TLS binds each connection to the network.

Before it reports `outcome_unknown` for a saved request, the client waits for a returned outcome: 3 s or 20 round trips, and until the id is 10 s old. It then reads
`Query::SEGMENT_COUNTS` until the addressee's shard has executed all that the sender's had sent it, and then the reverse. If the record is still not final, it waits for all
other channels and for parked receipts too, since a former owner may have to forward the receipt or the outcome.
