# One rule for flow control

## Problem

Validators shed load at fixed thresholds: 600 ms for a pending request, and 16 MiB for a channel. The first refuses most of the load when a
healthy commit takes longer. The second lets one hot account queue many seconds of work.

## The window

`crates/flow` sizes a window as `min_size + drain rate * (base latency + slack)`. Many windows share one shard, which decides the details.

| Option, compared on paper | Verdict |
|---|---|
| Drain rate times target latency alone | The window with the highest base latency takes the whole shard |
| **The same, plus `min_size`** | Competing windows converge to similar rates |
| The base rises whenever a window is at its floor | Each takes the others' load for its base, so the latency escalates |
| **The base rises only in a probe, at multiples of 2 s of the wall clock** | Competing windows drain together |

In the model of `crates/flow/tests/flow.rs`, four windows keep over 96% of the capacity at 2 and 5 times that load, with latencies under 450 ms
from a base of 150 ms.

## A first use in validators and clients, which failed

The experiment gave each validator a window for its pending requests and one per channel, and pushed acknowledgements. Clients got a retry budget,
send queues per destination, and a window for their backlog. **It was not adopted.** The [second attempt](#the-second-attempt) was.

Three alternating runs of each build on 32 AMD EPYC vCPUs, with the four workloads side by side on disjoint CPUs. The changes were not measured one by one.

| Workload | Figure | `0979c1c` | With the windows |
|---|---|---|---|
| 95,000/s for 20 s, 90% to one account; 4 shards of 4, one CPU each | Settled/s | 28,776; 46,109; 40,282 | 29,893; 31,091; 25,828 |
| | Timed out | 65,511; 0; 773 | 0; 23,479; 55,341 |
| | Resends | 933,719; 319,390; 476,317 | 250,067; 269,206; 258,599 |
| | Refusals | 200,589; 130,748; 159,861 | 702,970; 710,769; 809,657 |
| A promoter steps to 70% of 45,000/s; the same network | Worst p99, s | 47; 25; 35 | 35; 37; 37 |
| | Longest move, s | 10; 10; 14 | 15; 20; 17 |
| 25,000/s on 10 validators, 3 down and one with a 200 ms fsync | Settled/s | 9,994; 8,756; 5,320 | 11,337; 12,547; 7,600 |
| 22,800/s, with 76,000/s for 20 s; 2 shards of 7, one CPU each | Timed out | 990,610; 649,824; 845,579 | 882,320; 991,609; 1,000,075 |

The second and fourth workloads saturated these CPUs before their overload began, so they say little about recovery.

**The model was a poor guide.** It regains 90% of its goodput within 10 s of slower rounds. The real committee fell to about 3,000/s, and had at most
13,000/s after 15 to 20 s. The model has no clients, and its rounds overlap work and delay perfectly.

Untested explanations:

- A client's send queue grows by only an eighth per round trip, so it stays small after a validator's probe has refused most of its calls.
- On a shared CPU, a slack of 200 ms leaves the batches too small for the full throughput.
- The fourfold refusals and the pushed acknowledgements take CPU time from a saturated shard.

## The second attempt

This time each failure was first reproduced in the simulator, with the production client, and diagnosed from logged window sizes. A simulated node got a slow core and a slow disk
for that. The scenarios are in `crates/simulator/tests/overload`, with windows and rates at about an eighth of the real ones. [docs/flow-control.md](../../docs/flow-control.md) has the resulting rules.

A profile of the old collapse had 13% of a validator's time in `Vec::retain`, which the scan of all watches calls, and 22% in zeroing new pages. That run had 11 million resends for 2 million requests.

### What each step gained

One simulated run per figure. The rows are in the order of the work, and each includes those above it.

| Step | Evidence | Effect |
|---|---|---|
| Windows and pushed acknowledgements, with the old client | | One hot account at 12,800/s: the longest time from saved to settled fell from 14.6 to 2.1 s, and resends from 495,210 to 47,335. Refusals rose from 5,469 to 704,459, and other payments still waited. |
| Client queues by destination and hot account; a watch is repeated only once it is overtaken; a backlog yields | Refusals of a channel bypassed the queues | 20,922 refusals and 4,006 resends. The others' p99 was about 1 s after the first 4 s. |
| The client's rate regrows by half per round trip, and its debt is forgiven | With a slow disk, a window of 1,319 held 60 requests for 10 s. **This confirms the first explanation above.** | About 300/s of 5,000/s for good became a full recovery |
| A probe restores the rate of the last timely period | It restored 978/s instead of 2,294/s | Not measured alone |
| The first base latency comes from the first completions | At a 300 ms round trip, the first probe of a channel took 4 s | The p99 was normal after 4 s instead of 9 |
| A late pending window reserves slots against hot accounts | The hot shard spent its time on signatures, while receipts were refused at their sources | At 5 times the capacity, 4,300/s were missed before and passed afterwards |
| Watches expire from a list in the order of their last check | The profile above | Not measured alone |

### What failed

| Option | Result |
|---|---|
| Take a full window's size, divided by the latency, as its rate in every period | Bursts no longer shrank the window, but it also shrank too slowly when late. Uniform goodput fell from about 6,400 to 5,800/s. It now applies only to timely periods. |
| Probe whenever a window is above its target and its rate has fallen | Competing windows are all a little late and trade shares, so each probed alone and took the others' load for its base. The model's latency rose to 0.74 to 1.6 s. |
| A whole probe every 16 s while the base is raised | At a delay of 1 s it idled the path for 3 s. Hence the partial probe. |
| An initial window of 8 times the least size | On real processes, the p99 of other payments was 3.7 s, against 1.1 s at 4 times. One run each. |
| Normal priority for the threads that flush and copy | The longest move took 5.6 s instead of 7.9, and the worst p99 was 19 s instead of 21. One run each; not adopted. |
| A fair queue before each window, as in the first attempt | Not rebuilt. Letting small classes overshoot needs no timer, and adds no wait. |

### Goodput and latency against offered load

![Goodput and p99 against offered load](flow-control.svg)

Simulated, with 10 s of overload and a channel slack of 300 ms. "Unfinished" means that over 1% had no outcome 12 s after the overload.

| Load | Offered/s | Settled/s, before | After | p99, before | After | Longest from saved to settled, before | After |
|---|---|---|---|---|---|---|---|
| One hot account; the p99 is that of other payments | 2,800 | 2,798 | 2,792 | 505 ms | 526 ms | 345 ms | 393 ms |
| | 4,800 | 4,775 | 5,011 | 656 ms | 626 ms | 483 ms | 438 ms |
| | 6,800 | 5,797 | 5,167 | 7,312 ms | 741 ms | 2,658 ms | 575 ms |
| | 9,800 | 8,774 | 5,238 | Unfinished | 776 ms | 2,477 ms | 753 ms |
| | 22,800 | 871 | 5,443 | Unfinished | 792 ms | 16,808 ms | 661 ms |
| Uniform; the p99 is that from 5 s after the overload | 3,000 | 2,991 | 3,005 | 558 ms | 536 ms | 293 ms | 277 ms |
| | 6,000 | 6,059 | 6,019 | 553 ms | 575 ms | 392 ms | 654 ms |
| | 9,000 | 6,712 | 6,610 | 842 ms | 589 ms | 1,157 ms | 721 ms |
| | 13,000 | 6,084 | 6,560 | 828 ms | 662 ms | 1,164 ms | 726 ms |
| | 32,000 | 5,659 | 6,448 | 1,648 ms | 669 ms | 1,864 ms | 748 ms |

The windows have two costs. Blocks that take seconds are cheaper per receipt, so at 9,800/s the old hot shard settled more, while its neighbors starved. And a step to 6,000/s, just within the
capacity, now causes refusals: its p99 was 1,357 ms instead of 773.

### Real processes

32 AMD EPYC vCPUs with two or three runs side by side on disjoint CPUs, at rates scaled to those cores. One run per figure. The build had a channel slack of 300 ms unless stated.

| Workload | `0979c1c` | With the windows |
|---|---|---|
| 76,000/s for 20 s, 90% to one account; 4 shards of 4, one CPU each | Not run; see the first attempt | 26,038/s, and 38,012/s at a slack of 400 ms, which was adopted. No timeouts. Other payments had a p99 of 1.6 and 1.2 s. |
| 8,000/s, with 26,600/s for 20 s; 2 shards of 7, one CPU each | 14,964/s. The p99 was 9 s still 20 s later. | 14,790/s. From 6 s later it was 0.6 to 1.0 s, against 0.57 s before the overload. |
| The same with 69,000/s | Not run | 15,222/s. The p99 took 14 s to fall below 3 s, and 568,264 requests timed out. |
| 25,000/s at a 300 ms round trip, on an earlier build of this work | Not run | 25,052/s |
| 25,000/s on 10 validators, 3 down, from 10 s after a fourth got a 200 ms fsync | 5,925/s | 17,425 and 19,731/s |
| A promoter steps to 70% of 31,500/s | Worst p99 10.6 s; longest move 9.2 s | **21.2 s**; 7.9 s |
| `bots.toml` at a quarter of its rates, against a build with other changes too | p99 833 ms | 910 ms |
| `hot-shard-pause.toml` at 0.4 times its rates, likewise | p90 436 ms, p99 5,397 ms | 1,052 ms, 5,110 ms |

**The step became worse, and we had its cause wrong.** Its moves do not mainly wait behind receipts. Logs of a run on a busy machine show 5.6 s from the start of the export to that of the staging, and over 4 s of staging,
on threads of low priority beside saturated ones. Meanwhile commits took 0.6 to 1.4 s, so the windows admitted 19,000 to 22,000/s where the thresholds let 24,000 to 28,000/s settle. The refused calls then
waited for over 4 s, lost their order, and found no spare capacity after the moves.

### Removed

| Where | What |
|---|---|
| Pending requests | `congestion_delay` (600 ms), `MIN_CONGESTED_REQUESTS` (1,024), `LIGHT_CLIENT_REQUESTS` (16), `ACCOUNT_SHARE_DIVISOR` (8), and the expedited queue |
| The hot-seller rule | `MIN_CONGESTED_WINDOW_COUNT` (4), `SELLER_SHARE_DIVISOR` (16), and its separate backlogs of holds |
| The client | `DRAINING_LATENCY_PERCENT` (150), and the retries of `channel_backlog` on a timer per call |

The lanes for busy senders remain. They decide who gets spare capacity, and not how much load a shard takes.

The order of a backlog, the priority of the threads that flush and copy, and the probes were [changed later](overload-backlog.md).

## The rules in release 0.2.0

| Quantity | Rule | Reason |
|---|---|---|
| Drain rate | The best of the last two periods, each of about one latency. It falls only in a period in which the window was full. | Low demand says nothing about the capacity |
| Base latency | The lowest mean of a period. Only a probe raises it. | Otherwise the window takes its own queue for the base |
| A whole probe | One round trip at the least size, after two periods that were a quarter late while the server's rate fell by a quarter | If load caused the delay, the rate would not have fallen. If the delay stays, the earlier rate applies again at the new base. |
| A partial probe | Every 6 s while a window with a raised base is full: one round trip at three quarters of what that base needs. If the latency falls too, that is the new base and another follows. If it is far higher, a whole probe follows. | The cause may have ended |
| Start of a probe | At a multiple of 2 s of the wall clock, or at once at twice the target latency | Competing windows drain together |

A validator measures only its own requests and replicated state, so no peer can report a false rate or delay.

### A validator's windows

| Window | A request holds a slot until | Slack | Least size, per committee | Refusal |
|---|---|---|---|---|
| Pending requests | Its commit | The base latency, and at least 200 ms | 2,048 | `pending_requests` |
| Each channel, for a request whose counterparty is behind it | The destination has [acknowledged](../../docs/channels.md#delivery) it | Half of the base latency, and at least 400 ms, plus twice the queueing delay of the pending window | 2,048 divided by the number of other shards | `channel_backlog` |

Until a window has been both full and late, it has at least four times its least size, and more on a long round trip. It never has over 32,768 slots.

Receipts go first in each vertex, and a channel has the larger slack. So a shard refuses its own new requests before others hold back what is for it, and
a saved request finishes soon. The admitted requests of light senders, and of connections with at most 16 pending, go next. The windows also bound the work of a round, and what the messages of a move wait behind.

#### Who is refused

Requests are divided by the sender's [rank](../../docs/fairness.md#ranks), then by credential, then by whether the counterparty is hot, and then by connection.
A counterparty is **hot** if 8 of the last 4,096 requests name it. A full window still admits a request whose class, at any level, holds less than half of what
its larger siblings hold, up to twice the window's size. Requests for other accounts may hold three times the slots of those for hot ones.
So the largest class pays for an overload, and the neighbors of a hot account pass without waiting. While the pending window is late, three quarters of its least size are not for hot accounts.

#### A destination that does not answer

| Without an acknowledgement for | Effect |
|---|---|
| One target latency | Orders and seat holds for hot accounts are refused beyond twice the least size, since most would lock their price for nothing |
| Four | The window no longer applies. Requests are accepted up to the channel's [byte limit](../../docs/channels.md#when-the-destination-is-down). |

### Clients

The Rust client has a send queue per shard and class. The class is the sender's rank in this client, in steps of a factor of four, the counterparty's shard, whether
it is hot, and whether the request is an order. A queue starts once f+1 validators have refused its class within a second, and the answers to that class pace it.
Queued calls follow a moved bucket.

| Rule | Value |
|---|---|
| Order | As they came, which gives the lowest p99. A call in the last sixteenth of its `timeout` is not sent. |
| An answer releases | 9/8 of a call, or 2 after a round trip without refusals |
| A refusal releases | 2/3 of a call, since another validator may have room |
| New calls | Each releases the oldest call, up to 1,024 ahead of the answers that pay for them, and as many again after each round trip without refusals |
| A queue that has waited an eighth longer than the shard's mean | Every answer of the shard releases a quarter of a call of such a queue, since validators ignore age |
| A full backlog | A new call ends at once with `Refused(Overloaded)`, unsent, if its queue has waited for an eighth of `timeout` and the shard's queues hold over 16,384 calls and what it answers in half of `timeout`, at its mean rate over an eighth of that |
| Without answers | 32 calls go every 20 ms. While the shard answers nothing, that interval grows to a sixteenth of the outage, at most 2 s. |

The queued calls are the shard's **backlog**. It **yields** once the demand has been a quarter below its peak, and below 85% of the capacity, for `backlog_drain_time`, if a call has waited for 2 s.
It also does once a call has waited for a third of `timeout`, if it can still meet its timeouts. New calls then go first, so that they do not pay for an earlier burst, until their rate nears the capacity. Unchanged demand keeps its order, as after a move or a short outage.

A yielding backlog gets what keeps the mean latency within 1.15 times the lowest, and at least a part of the spare capacity, which is the rate of answers during the overload less that of new calls.
That part is what meets its timeouts, between 30% and 75%, or all if that drains it within four times `backlog_drain_time`. What does not fit ends with `Refused(Overloaded)` if it was never sent, and otherwise with `Timeout`.
With `backlog_drain_time` at `u64::MAX`, a backlog never yields and is never full.

A call that has sent nothing by the last sixteenth of its `timeout` ends as `Refused(Overloaded)`, and a full backlog is measured by the shard's sustained rate of answers.

A late request or watch is repeated once a later one on its route has been answered. Otherwise the whole route is slow, and both share a budget of 100 per second and shard.
