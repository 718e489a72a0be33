# Fair queues instead of budgets

## Problem

Each [budget](sender-budgets.md) dropped a sender's work above a threshold, and each adaptive timeout followed whoever replied. Faulty validators used both against honest ones:

| Faulty behavior | Result |
|---|---|
| Proposals that can get no vote make a victim fetch their batches again and again | Its peers drop its real fetches: a commit gap of 5.9 s |
| Three faulty peers and one honest peer once reply after 8 s | A commit gap of 16 s later on |
| Sources of a snapshot reply ever later | A sync of 95 s instead of 4 |
| 100 connections fill the queue of archive queries | The archiver gets no answer |

The [payload budget](payload-budget.md) had a fault of the same kind.

## One queue

`FairQueue` is deficit round robin with weights and nested classes. A job is charged when its cost is known. A full queue drops from its longest class, which it finds
within a factor of two by bins, since the exact one needs a heap.

The validator reads no clock, so it cannot see that its thread or link is busy. The capacity of those has to be a rate. These options were compared on paper:

| Option | Verdict |
|---|---|
| A rate per sender, with a queue instead of a drop | The total grows with the number of faulty senders. At 16 shards the old rates added up to more than the thread. |
| One token bucket in front of the queue | A repeated full batch is charged 260 ms of the reply rate, and an honest fetch would wait for that |
| **The rate paces the turns that give out credit** (`PacedQueue`) | A class within its share has credit and runs at once, without being queued. The others divide the rest. |

Each outermost class has its own burst. That is right for peers, whose number is fixed, and wrong for 4,096 connections, so all clients are nested in one class.

A peer has a class per kind of message, side by side and not nested in the peer. Nested, a debt for fetches that a faulty author has caused would delay the victim's other
requests. Repeated fetches have classes of their own for the same reason. The cause is removed too: until a vertex has f+1 votes, only its author and voters are asked for its batches.

Our first weights and capacity, a fifth of the thread, were chosen with one committee in mind. If three validators of each of 16 shards flood, an honest relayer would have had 0.7 ms/s by calculation,
which is about its need. It now has up to 4 ms/s, and a test checks that its bundles do not wait.

The replies of jobs at first had only the rate of their pool, and one of 150 simulator seeds then drew more than 100 MB/s from a validator. They are now charged to the queue of queries too.
By calculation, a reply of 4 MB to a reader that catches up delays the other reads and watches of that validator by 40 ms. Submissions do not wait in that queue.

Watches and waiting reads are tables, not queues: their entries leave in any order. They keep limits, with an equal share per credential.

## One estimator per peer

Consensus kept the times to certificates, to votes, to pongs and to fetched replies, each with its own rule. It now keeps the last 9 round trips and the newest reply of each peer.

| Question | Quantile | Why |
|---|---|---|
| How long does a round take? | The 2f-th fastest peer | That many complete a quorum |
| Is the own link full, or the network slow? | The (f+1)-th fastest, and never one of the f slowest | All peers are late then. The former (f+1)-th slowest needed only one honest peer that had once been late. |

A vote replaces its peer's newest reply, so an old late reply stops counting within a round. A pong does not, because it says nothing about a slow stream. State transfer uses the
same estimator and quantile for its sources. In the simulated committee with three withholders and 15% loss, four runs of 60 s had 127 to 134 commits.

## A vertex with its batches

A lost write usually holds a batch and its proposal, and the batch could be requested only once the vertex had arrived. `FetchVertexBatches` asks for both at once, and names the batches that did arrive.
Simulated commit latency at a 50 ms round trip and 400 kB/s per author, as p50 / p99 in ms; one run each:

| Loss | Faulty of 10 | One after the other | Together |
|---|---|---|---|
| 3% of the writes, and 0.5% of all messages | None | 138 / 327 | 128 / 261 |
| | 2 withhold | 222 / 627 | 188 / 349 |
| | 3 are down | 336 / 607 | 265 / 447 |
| 0.5% of the packets, each of which stalls a stream | None | 173 / 294 | 175 / 296 |
| | 2 withhold | 248 / 361 | 248 / 360 |
| | 3 are down | 285 / 393 | 292 / 412 |

On a stream the original arrives about as soon as the copy, so there it only adds 10 to 14% of bytes. Sending the batches after the vertex instead of before it made no consistent difference.
Without loss the latency is unchanged: 113 / 141 ms.

## Counts

They cover `src/` of the crates `consensus`, `validator`, `sync` and `volume`, without tests.

| What | Method | `0128b03` | Now |
|---|---|---|---|
| Budgets and fair queues | Calls of `new` on `RateLimiter`, `RateLimiters`, `PayloadBudget`, `FairQueue` and `PacedQueue` | 17 | 13 |
| Those that drop or refuse work above a rate | By reading each | 13 | 4 |
| Delay estimators | Structures that store samples of a delay | 8 | 5 |
| Deadline functions | `git grep -E 'fn \w*deadline'` | 28 | 16 |

The four that remain are the payload budget, and the limits on bad signatures, invalid bundles and wasted verification, which an honest sender does not reach. The per-peer rate of
snapshot reads only delays, and is left as it is. The other estimators are the lateness of authors, the commit time, the queueing delay of bulk transfers, and the reply times of sources.

Components now ask their outbox for a poll, in place of a deadline function that a central list had to call. That left the number of [timers](timers.md) the same. The pipeline and the relay still have such functions.
