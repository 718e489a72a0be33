# What the planner sees under overload

**Problem.** Load reports counted executed work. That is capped by a shard's capacity, raised by its backlog, and blind to reads. The planner
moved a single overloaded account and hundreds of cold buckets, moved 128 or more after an outage of shard 0, and moved up to 108 under a uniform overload.
On a quiet network it did not spread an announced sale.

## Counting demand

| Option | Verdict |
|---|---|
| The planner polls every validator | No replicated state, but the plan check would not see the same loads, and would reject a plan for a shard that only reads make hot. Not built. |
| Each validator's report goes to shard 0 | A faulty validator could fill that channel. Not built. |
| The median of a committee's reports, times its size | Zero whenever clients use under half of the validators, and an overestimate otherwise. Not built. |
| **The sum of the reports, each lowered to the (f+1)-th highest** | Chosen. Without liars it never exceeds the true sum. |

Refusals are a poor measure: clients resend some requests and hold others back, and a refused request has not been verified. So they only amplify
a bucket's executed cost, by at most 4. They show that there is an overload and where, not its size.

## Base levels

Demand alone therefore cannot remove the useless moves. All three cases have one shape: a shard executes more on *all* of its buckets. It catches up, or it is
faster than the others, or its own customers reach the hot account without a channel. Accounts are hashed, so such a difference is not demand. The planner
now estimates the cost of each shard's ordinary buckets, and scales the shards to the same level while a backlog is plausible.

Scaling all the time would be simpler, but a promoter with 128 accounts fills every bucket of one of 32 shards. Such a shard is still relieved, when there is no overload or when
the refusals point at most of its buckets.

The planner cannot tell a stopped shard 0 from an idle network, since ledger time stands still in both. Ignoring shard 0 after every pause, as it ignores other shards after
an outage, would leave a sale there unplanned for up to 2 minutes. Scaling it costs nothing in that case.

## Wrong guesses

- Requiring every move to help by the moving averages too kept the hot account in place, but the averages lag a step. In the model, a step on 16 shards then ended at 1.11
  times the mean and took 3 cold buckets along. Only the required relief now uses the higher of the two costs.
- With demand in the loads, one account raised the mean so far that the plan check rejected the relief of a second hot shard. The mean now leaves such shards out.

## The price

A step is planned on its second report instead of its first, which is 500 ms later unless refusals arrive in between. Moving the buckets with the highest reports first leaves those
that were low by chance, so in the model one plan under overload leaves 29 of 128 buckets on one of 6 shards instead of 21.

## Announced sales

A forecast inside the loads must be small beside the measured load, or free seats could hide a hot shard, and so it vanished on a quiet network. Upcoming seats are now a
quantity of their own, which a plan may even out if it makes no shard hot. The forecast and its three limits remain only for protocols 3 and 4.

## Real processes

4 shards of 4 validators, on a shared machine with a load average of 30 to 80, and with the validators' fixed admission limits. The previous planner was not run beside them.

| Case | Result |
|---|---|
| Shard 0 is down for 30 s, one run | No move |
| One account at 95,000 requests/s, two runs | The account stays, but 27 and 37 other buckets start to move. The cause was not traced. Goodput collapsed in both runs. |
| A step to 70% of 45,000/s, two runs | One plan, of 81 and 89 moves, 6 and 3 s after the step. The moves took up to 51 and 31 s, so requests timed out in one run and waited 45 s in the other. |

## One event's opening

In `oversubscribed.toml` the planner made 116 to 250 moves, the first about a second after the opening. The seller's bucket cannot move, and has about a quarter of its shard's load once the
order rate applies. So ordinary buckets passed the test for a worthwhile move, and left to make up for it. They do lower the shard's load, but each plan forces a flush on the seller's shard at its busiest
time, and delays the requests of the moved buckets by a hop.

| Option | Verdict |
|---|---|
| Never move ordinary buckets for a large one | A shard with a permanently busy account stays overloaded |
| Leave the large bucket out of the shard's load | With several large buckets on one shard, one too many would stay |
| **Small buckets relieve the shard only down to the target plus its largest staying bucket, for its first 50 s of heat** | Chosen. In the model, an opening with a seller at half of the mean load caused 200 moves, and now none. |

## The rules in release 0.2.0

A shard counts 3 per request, 1 per receipt, and 1 per receipt that a receipt emits, on each bucket. After `load_report_interval_ms` it sends the rates and
the buckets' sizes to the control state. The interval starts at the commit before the first cost, so an idle shard sends nothing.
A size is what a move would copy. It leaves out the small rows of changed balances, and estimates the records from the bucket's cost.
