# Rejecting the excess of an oversubscribed event

[docs/oversubscription.md](../../docs/oversubscription.md) has the rules.

## The problem

In `workloads/oversubscribed.toml`, one event gets 150,000 orders per second. Under protocol 4, buyers waited 27 s at the median and 52 s at p99. Unrelated transfers had the same p99,
3,642 confirmations found their hold gone, and a third of the CPU was idle. Every losing order cost the seller's shard a receipt, a record and a reply, and no move divides one account.

## Decisions

Only the chosen options were built. The others were rejected by argument, not by measurement.

| Question | Chosen | Rejected |
|---|---|---|
| The automatic rate | A 30th of the unsold seats per second, between 5,000 and 30,000 | A quarter of the shard's capacity: execution cannot know that. One constant: 5,000 would reject four of five orders in `seats-available.toml`, whose seats do not run out, and 25,000 is all that a shard executes on a shared machine. |
| An order below the lowest price | It gets only a spare slot | Rejecting it as `price_too_high`: the announced price may be stale, so an order after a settled price cut would get a wrong answer. |
| An account that has just had a slot | It gets only a spare slot for 10 s | A hard wait: it limits a box office to one order per wait, also when nobody else buys. |
| A confirmation without a grant | A spare slot, or else a refusal | Always a refusal: a mistaken confirmation would never end. An ordinary slot: forged ones would use up the rate. |
| How a grant travels | As a receipt outside the route | As a channel message without an entry: it needs its own parking during moves, and no checker can see when it arrived. |
| When a grant ends | When it is used, or 32 later seats displace it | At its hold's end: the buyer's shard has another clock, and would refuse a confirmation that the issuer accepts. |
| Who gets a commit's slots | Orders run last, sorted by a hash of the account and of all of them in the coin's order | The coin's value: the logged decision does not have it, so a replay would have to recompute it. With 4 validators the order has only 24 values, which leaves an author a little room to grind its own batch. |
| The clock of the credit | The shard's timer, whose lead a block event shows | Ledger time: it stands still after a jump, and every order would be rejected until the clocks had caught up. |

## Wrong guesses

- Admission first read the grant from the store. The simulator's guard against blocking reads on the protocol thread caught that. It now uses the caches only.
- A confirmation that its sender cannot pay keeps its grant, so it could have passed the windows again and again. Admission now checks the key and the funds too.
- Orders with a rate first skipped the channel's window without a condition. An issuer's rate above the shard's capacity would then have turned flow control off.
- A confirmation that failed on the issuer, such as one with an expired and a live seat, had used up the grants of both. The retry for the live seat then starved. The return now brings a new grant.
- The client watched the issuer for every hold at once. That was one watch on the hot shard per rejected hold.

## Measurements

One run each, on an otherwise idle machine with 32 AMD EPYC cores, with the workloads' faults. All three passed the history check. The figures of protocol 4 above are from an earlier run.
The changes were not measured one by one, and these runs also had the new flow control.

| Workload | p50 | p99 | Worst window p99 | The same, background | Seats sold | `hold_not_found` | Unresolved | Sent late |
|---|---|---|---|---|---|---|---|---|
| `oversubscribed.toml` | 12.7 s | 54 s | Unresolved | 19.4 s | 99.7% | 4,687 | 12,667 | 4.2% |
| The same with `--rate-scale 0.5` | 302 ms | 1,373 ms | 1,701 ms | 1,204 ms | 94.8% | 0 | 0 | 0 |
| `stadium-small.toml` | 322 ms | 1,400 ms | 1,805 ms | 1,379 ms | 95.9% | 0 | 0 | 0 |

**The target of 1 s is missed, and at the full rate the run still collapses.**

- The seller's shard is no longer the limit. From second 22 to 58 it executed 683,000 entries at half the rate, against 558,000 to 647,000 on the others. At the full rate it executed 860,000, against 515,000 to 634,000,
  but that run was overloaded, so it does not show what doubling the demand costs the seller.
- The machine is the limit. At half the rate, 80,000 requests/s take about 20 cores of validators, of which 6 are the cost of nearly idle rounds. The full rate would then need about 34, plus 5 for the generator.
  Each rejection is still verified, ordered, executed and recorded by ten validators.
- Between disturbances, the p99 per second is 490 to 640 ms at half the rate, and 400 to 640 ms in `stadium-small.toml`. It is over 1 s in two periods of each run.
  One is the first seconds of the sale, when the planner moves buckets. The other follows the restart of the killed validators at second 45, with the CPU saturated and, at half the rate, the disk too.
- At the full rate, one shard executed nothing for 5 s after the kill, and the machine waited for the disk for 64 to 80% of the time after the restart. Neither is traced.
  A hold whose answer is late is confirmed late, so not every `hold_not_found` is a timely confirmation. The report does not separate them.

## Next

- Run with `--no-planner`. The load is even once the rate applies, so the 125 to 250 moves of each run may be a useless reaction to the first second.
- Make a rejection cheaper than a transfer. Nothing in this change does.
- The automatic rate sees only the orders that flow control admits. On a shard that executes under 5,000 orders/s it may never start. From protocol 6, the validators' reports of refused demand [start it](../bugs/slow-shard-got-no-order-rate.md).

Later runs, the planner and the cost of a rejection are in [the journal of the backlog](overload-backlog.md#real-processes).
