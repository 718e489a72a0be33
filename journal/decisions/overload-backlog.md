# What happens to refused calls, and to the moves that would relieve them

[docs/flow-control.md](../../docs/flow-control.md) has the rules. This continues [the windows](flow-control.md).

## Problem

With the windows, an unannounced step had a worst p99 of 21 s instead of 10.6 s, and a saturated on-sale 48 s instead of 18 s, with unresolved requests.
In a run of one oversubscribed event on a busy machine, 350,000 calls timed out in their clients' queues, while the validators settled a few hundred per second for a minute.

## The backlog

A queue turned last in, first out once a call had waited for 4 s. Two seconds after it stopped growing, it then yielded to new calls: it got one call for 16, and more only while the latency was
within 1.15 times the lowest ever seen. A network near its capacity never has that latency, so the backlog starved.

Two goals conflict. After a burst, new callers should have their earlier latency within 5 s, which needs them to go first. After a move or a stall, the lowest p99 needs the oldest to go first.
What tells the cases apart is whether the demand has fallen.

| Option | Verdict |
|---|---|
| A longer wait before the order turns | It only moves the threshold, and breaks the first goal for shorter bursts. Not built. |
| Always in order | After 20 s at twice the capacity, new calls wait for half a minute. Not built. |
| **In order until the demand falls by a quarter; then new calls first, and the backlog at a pace from the measured capacity** | Chosen |
| Stop yielding whenever the backlog grows | Built first. On real processes a short stall made a few new calls wait, the order returned, and their p99 was 25 s again. Only a rise in demand ends it now. |
| Pace only by the deadline | In the client's model, 6,000 calls took 24 s where the spare capacity needs 7. A small backlog now gets all of that. |

**The queues of one shard were not in order among each other.** Each is paced by its own answers, and one whose class gets no new calls has none to borrow from, so it loses every race for a slot.
In the model, a shard runs at a quarter of its capacity for 10 s, and the least possible wait is 6.7 s:

| Change | Longest latency |
|---|---|
| In order within each queue | 11.2 s |
| An answer releases 3/2 of a call of its own queue if that lags | 12.8 s; it had no answers |
| **Every answer of the shard releases a quarter of a call of a lagging queue** | Under 10 s |

A full backlog now refuses new calls at once. They would have timed out, which leaves the caller with an unknown outcome a minute later, and took memory meanwhile.

## Moves on a saturated shard

Four validators shared one CPU. Five networks ran side by side on 32 AMD EPYC vCPUs without IFMA, which saturated all shards, so only the phases of the moves compare. One run each; times are from the first export.

| Variant | The flush that is exported: CPU time, elapsed | Buckets staged: median, last | Whole move: median, longest |
|---|---|---|---|
| Flush and bulk threads at nice 6 | 0.13 s, 3.7 to 4.0 s | 7.2 s, 12.1 s | 12.0 s, 19.3 s |
| **At the protocol thread's priority** | 0.10 s, 1.2 to 1.3 s | 4.3 s, not logged | 8.4 s, 9.2 s |
| And bulk traffic at 30 MB/s at least, instead of 4 | 0.12 s, 1.4 s | 3.5 s, not logged | 7.9 s, 9.2 s |
| And windows of three times the least size | 0.16 s, 1.9 s | 4.8 s, 5.9 s | 13.1 s, 15.0 s |

The work is small, and has to be done anyway, so a low priority saves nothing. A higher floor for the pacer would endanger slow links for half a second of gain. We had planned an export without a flush, which could save only about a second more.

## Commits that become slow

In the simulator, a 400 ms sync in every quorum of a committee that is offered 5,000/s. The three changes were measured together: a probe starts at once at twice the target latency,
a partial probe lowers the base itself instead of idling the path with a whole one, and a client doubles its rate per round trip without refusals.

| | Until 5,000/s settle again | Worst p99 | Refusals |
|---|---|---|---|
| Before | 10 s | 8.7 s | 22,969 |
| After | 7 s | 5.9 s | 16,625 |

Taking the late latency as the base without a probe would save 3 s more. But if the capacity has fallen to a quarter instead, the window would grow fourfold. Not built.

## Real processes

32 AMD EPYC vCPUs without IFMA, one run per figure, with every history check passed. The scaled rows ran three or four side by side on disjoint CPUs. The build had the changes above,
except that a growing backlog still stopped yielding. Earlier figures are from [the windows' journal](flow-control.md#real-processes), on another day.

| Workload | Earlier | Now |
|---|---|---|
| A promoter steps to 70% of 24,750/s; 4 shards of 4, one CPU each | At 31,500/s: worst p99 21 s | 6.5 s, and moves of 4.7 s at the median. With the threads at nice 6: 8.4 s and 9.0 s. With the promoter spread beforehand: 2.2 s. |
| 25,000/s on 10 validators, 3 down; from 10 s after a fourth got a 200 ms fsync | 17,425 and 19,731/s | About 25,000/s. The backlog of the first 10 s still had a p99 of 14 s. |
| 6,000/s through a gateway on 4 validators, one down and one with a 200 ms fsync | 170 to 940/s, with another load | 2,000 to 4,000/s for 6 s, and then all |
| 8,000/s, with 26,600/s for 20 s; 2 shards of 7, one CPU each | | Nothing unresolved. The backlog waited up to 46 s. |
| The same with 69,000/s | 568,264 timeouts; a p99 of 3 s after 14 s | 644,722 refused or timed out; 3 s after 7 s |
| `oversubscribed.toml` at half its rates, with a sale of 34 s | 125 to 250 moves | No move. The p99 is 0.5 s, but 1.0 s in the first second, and up to 2.4 s for 11 s after the 12 killed validators restart. |
| The same at three quarters of its rates, with only the backlog's order and the priorities changed; two runs | At the full rate: 12,667 unresolved | Saturated: p50 2 s, worst-window p99 26 s, and 2.3 and 3.2 s for other transfers. Nothing unresolved; 362 and 488 `hold_not_found`. |

The step at 31,500/s says nothing when five networks share that machine: even the spread promoter then has a p99 of 25 s. So its two rows above differ in rate, and only the priorities compare.

## Left open

- **The step misses 2.5 s.** Its plan comes after 2 s, and its moves take 4.7 s, most of it in hops through the saturated source. Its worst p99 is about their sum.
- **Restarted validators take the capacity of a shared machine.** While 12 of 60 catch up on 18 s, validators use 25 cores instead of 18 and write 500 MB/s instead of 260. The disk then lags for 4 to 8 s.
- **The opening.** With windows of three times the least size, its p99 was 0.6 s instead of 1.0 s, in one run that also had the low priorities. Such windows slowed the moves of the step, so they were not adopted. A larger initial size alone was not measured.
- **Lost holds under saturation.** A refused confirmation used to wait in a send queue, and no longer does. That is tested in the client's model only, and may not be the whole cause.
- **A rejection costs what a local transfer does,** about 130 µs over ten validators on that machine. Its own rule is under 1% of a profile; the rest is verifying, ordering, logging and recording it.
  Only not ordering it would change that. A shard could certify, per interval of ids, a threshold on the hash of the account, and validators would then answer with that block. It needs a new kind of proof in every client and checker, and was not built.

## The whole workloads

One run each of `f1607a29`, unscaled, on a quiet machine of 32 cores with AVX-512 IFMA. Both passed the check with nothing unresolved, and sold over 95% of the seats.

| Workload | Worst window's p99 | The same for `background` | Validator CPU per request |
|---|---|---|---|
| `stadium-small` | 575 ms | 604 ms | 260 µs |
| `oversubscribed` | 3,692 ms | 1,236 ms | 237 µs |

`oversubscribed` has a p99 of 632 to 869 ms in each 5 s of its sale until the 12 killed validators restart. They take 16 s to catch up, on a machine that then uses 25 cores, and the p99 rises to 4 s.
