# How fast a client sends its backlog, and when it resends

[docs/flow-control.md](../../docs/flow-control.md#clients) has the rules. They replace the credit of [the earlier send queues](overload-backlog.md).
Real figures are from 8 Xeon virtual CPUs with crate-local LTO, beside builds on other cores, and from one run each. The sale has 17,000 checkouts/s on 6 shards of 4.

## Problem

In an unannounced sale, a backlog drained at 450 to 1,000 calls/s for 30 s beside idle validators. A request caused up to 1.0 refusals and 0.2 resends.
A queue had five sources of credit: answers, refusals, loans to new calls, probes and lagging. A yielding backlog got 30% of a capacity that it had measured before the move.

## The rate of a refused queue

The simulator's column is the goodput with one hot account at twice its capacity, which was 5,238/s in [the earlier measurement](flow-control.md). Its runs are chaotic: a small change moves it by a fifth.

| Option | Simulator, per second | Verdict |
|---|---|---|
| An answer earns 17/16 to 3/2 releases, and a refusal none | About 3,500, with 36,726 refusals | The sale had a p99 of 9.3 and 16.5 s, against 25 to 36 s, with moves of 19 and 29 s. But it left channels underused. |
| The same, with up to 2 | About 4,800; 55,270 | |
| And half a release per refusal | About 5,100; 74,441 | Refusals cause refusals again |
| And one release per arrival instead | About 7,900; 93,256 | Unbounded under a large overload |
| The arrival rate, within 1.25 to 3 times the mean rate of answers | About 6,900; 52,919 | At five times the capacity, 112,253 refusals |
| **The same, within 1.25 to 2 times** | About 6,700; 50,416 | Chosen. At five times the capacity, 78,286 refusals. |

**Wrong guess: answers are the right clock.** A request holds its slot in a channel until the acknowledgement, long after it is saved. The releases that an answer earned met a full window,
and their credit was gone when the slots became free. So the queue spreads them over 500 ms.

**Wrong guess: f+1 refusals mean that the shard is full.** A gain of 1.25 cannot outgrow four of ten validators that refuse everything, and in the client's model the calls timed out although six had room.
f+1 refusals now start a queue, and only 2f+1 limit its rate. We suspect this in a tail of 10 s on 70 machines, where 2 or 3 validators per committee were slow, but did not trace it there.

Validators ignore age, so a younger queue's answers also release calls of the oldest one. With 1/8 per answer, the model's longest wait was 12.2 s where 6.7 s is the least; with 3/4 it is under 10 s.
A moved call earns its own release, up to 1,024 at once.

A queue without answers probes with a 32nd of its length, from 2 to 64 calls, at most every 150 ms instead of 32 calls every 20 ms. Short queues thus send far fewer, and the longest restart from twice as many.
Those send more in an outage of 60 s, so the bound of their test rose from 4,000 to 5,000 probes.

## A yielding backlog

| Option | Result |
|---|---|
| A rate that grows while new calls keep their latency | The signal comes a second late, so it overshot: 527 ms against 193 ms in the model |
| Answers release it, and the reference latency drifts up at the least rate | It settled just above the least rate: 1,300/s of 10,000/s |
| The latency at the least rate becomes the reference | Timeouts can raise the least rate to 75% of the spare capacity, so it took its own queue for the reference. The simulator's p99 rose to 1,013 ms. |
| **It pauses once, and the latency without it becomes the reference** | Chosen |
| The same with a target of 1.3 times the reference instead of 1.15 | One seller's backlog drained at 13,000/s instead of 6,000/s, and new calls had a p99 of 450 ms instead of 400. After a uniform overload they had 0.8 to 2.5 s instead of 0.55 to 0.9 s. |

## Resends

In the sale, one of two clients resent about 8,000 submissions and 8,700 watches in five bursts, each after a ping had expired. A validator answers no ping while it executes a commit.
Another 7,500 submissions and 20,000 watches were only later than those of other validators.

Every timeout now grows by three times the delay that f+1 validators show, and by at most 2 s. Resends fell from 90,366 to 10,516. The price is that a silent validator of a loaded shard is replaced up to 2 s later.
The mean latency would be simpler, but f validators could raise it. An acknowledgement of each submission would not help, since a busy validator would send that late too.

## What stands in the way

- **Recovery is partial.** After 15 s at 35,000/s on a capacity of 20,000/s, the p99 of new requests is 0.55 to 0.9 s from the fourth second, against 0.43 s before. The backlog needs that much of the shard to meet its timeouts.
  Requests of the first 3 s join the backlog, and wait 28 s.
- **A yielding backlog mostly stays near its least rate on real processes,** where the latency rises with any load. The table has the trade-off.
- **A gateway settles less than direct clients for busy senders.** At 9,000/s from 1,024 accounts to one, it settled 6 to 14% less during the load, with a worst p99 of 8.6 and 16 s against 4.9 s.
  Its window aims at 200 ms of queueing, and validators allow 400 ms, so it shrinks while they would still admit. A larger slack was not measured.
- **The sale through a gateway** has a worst p99 of 5.9 and 6.2 s. Its moves take 6 to 7.6 s, with ten validators on one CPU.
