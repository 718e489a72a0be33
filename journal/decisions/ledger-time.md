# Ledger time against faulty authors and wrong clocks

## Payload in a block with an old time

Only proposers kept payload out of the first round after an idle period. A faulty one did not, and a transfer settled an hour after its expiry.
After a long stall the same old time made new requests `id_in_future`.

| Option, compared on paper | Verdict |
|---|---|
| Take the time from the next round | One more round for every commit |
| Release payload once 2f+1 authors of its round are committed | One more round whenever f authors are down and another is ineligible |
| Refuse the vote for good | Not live: the vertex may be an honest one that was delayed, and its round may need it |
| **Count the leaders' own timestamps** | Free, but no help if the author adds a late vertex to the last round before the pause |
| **Postpone the vote until the round is decided or proves to need it** | Covers that case, and works under protocol 1 |

We first used the last two, with a table of cases for the voter: a start, and an idle period of some length. It missed a third way for a
block's time to be old. After a restart the clock guard below holds timestamps back, so a faulty author's backdated vertex settled a request
59 minutes after its expiry in a round that counted as fresh. Reading the code showed that the postponement also ran from the arrival
of the vertex, so that a batch that was sent late escaped it.

| Option, compared on paper | Verdict |
|---|---|
| Let running peers confirm the clock of a restarted validator | No help after a stop of the whole committee |
| Let an expiry advance the held time | Under fast clocks, one request with a distant expiry moves ledger time there |
| Postpone all payload while a clock is held | Stops a shard with fast clocks, which the guard exists to keep running |
| **Compare the items with the round time** | One rule for idleness, starts, stalls, jumps and holds. It reads no peer's clock, so skew does not matter. |

Id times get the stall duration as their margin, not the 450 ms of expiries: every vertex has new ids, so under load a round of 450 ms would
postpone all votes of the next. The price is that a faulty author can give a purchase a block time up to 3 s before its id.
That cannot open a sale early, and expiries have their own margin. But we had forgotten bundles: after a rolling restart of an idle seller's shard, a faulty author ordered a
purchase from another shard at the held time, and it was rejected as `sale_not_open` an hour after the opening. A bundle now needs the time of its block, as a request needs its id's.

An honest vertex that is postponed may meet abstentions, and its repetition has newer items, which could be postponed again for good if every
round were slower than the margins. So an author stops adding batches after eight abandoned vertices.

## The first purchase of a sale

An ineligible author's vertex commits one block late, and older rounds came first in a block. So it had both the new time and the first place,
and won 87 of 100 openings at n = 4. Protocol 2 orders the whole block by the coin's permutation of the authors: 25 of 100.

## Clocks that jump

A validator that starts 48 hours after its last block cannot tell whether it was stopped or its clock is fast, and neither can peers with the same time source.

| Option, compared on paper | Verdict |
|---|---|
| Refuse to start without a flag | Every restart of an idle network would need it |
| Limit the advance per block | Thousands of blocks pass in minutes, and a real stop leaves expiries wrong meanwhile |
| Wait for a fixed time | It is either an outage after each long stop, or too short to notice a wrong clock |
| **Use request ids as independent clocks** | The first request after a real stop confirms the jump at no cost, and under fast clocks requests keep settling |

Our first version let only the validator that received a request extend the hold. Its peers accepted the wrong clock after an hour, and their
vertices then confirmed it for everyone. A peer's vertex with payload now extends the hold too, once it gets a vote.

## Ids after a jump

Validators and one client that were 48 hours fast defeated the guard. After the correction every id of the true time was older than the retention
period, so all transfers ended as `outcome_unknown`.

| Option, compared on paper | Verdict |
|---|---|
| Lower the ledger time | Records behind the watermark are gone, so old requests could execute again |
| Sign again after the refusal | The refusal does not prove that the first id never executed |
| One time for all shards | An idle shard may not have jumped, and refuses that time as the future |
| Let the gateway name the time | A faulty gateway could date a request years ahead, and submit it then |
| **The later of the wall clock and a certified time of the sender's shard** | Chosen. The SDKs compute the sender's bucket, but only while some shard is ahead. |

A command pays one quorum read for it, on connections that it needs anyway. An account that moves from a shard that is ahead
[takes its time along](../bugs/inherited-watermark.md).

## The rules in release 0.2.0

After a pause, the first rounds have parents from before it. Their blocks may get an old time, at which an expired request would settle
and a new one would be `id_in_future`. A validator's estimate of that time is the **round time**: the timestamp of its own newest vertex below
the round, or below the first undecided round if that is later.

An author leaves payload out of its first vertex after an idle period or a start. It leaves it out of three vertices if the round time is
older than the **stall duration**, three times the longest retry timeout, without idleness as the cause. An author may also have missed the start of a stall. So after any such
pause, up to eight of its vertices have no payload while fewer than f of their other parents are newer than the stall duration.

A voter does not rely on that. It postpones its vote for any vertex with payload while the round time is more than the stall duration behind its own clock,
which it never is in a busy committee. A postponed vertex gets its vote anyway if its round has
no quorum two retry timeouts later, because it may be an honest one that was delayed. So a vertex that its round needs can
still commit with the time of the stall's start. No read contradicts that, since reads use only the times of blocks. An author whose vertices are abandoned
eight times in a row adds no new batches, so later rounds order every batch.

Ledger time stands still after fast clocks are corrected, so the shard's own work does not wait for it. A validator orders a tick for that work after a delay on its
monotonic clock. From protocol 4, grace periods, snapshots, seals, load reports and cooldowns follow the **shard timer**: ledger time, plus the time by which the commits' timestamps have advanced
while they were over 10 s behind it. Forecasts of sales then follow those timestamps, and the planner its own clock.
