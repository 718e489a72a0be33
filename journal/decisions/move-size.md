# Making a move small

## Problem

On 40 machines whose links carry about 40 MB/s, a sale began on a shard with 850 MB of unsealed records in the promoter's 128 buckets. Ten validators of a
destination each copied every bucket, so the source's ten machines had to send about 7 GB, with some 15 MB/s to spare on each. That is the 50 s which the plan
took, and requests timed out meanwhile. At 300,000 requests/s even a bucket of ordinary wallets has about 1.5 MB of records, beside 0.5 MB of accounts.

The bytes that the source sends are (accounts + record rate × unsealed time) × copies. The unsealed time was 90 to 165 s, and there were 10 copies.

## Options

The figures are estimates for that plan of 100 buckets, with 30 million wallets. Only the last two rows were built.

| Option | The source sends | Verdict |
|---|---|---|
| Seal by size too | 1.5 to 2.2 GB | The floor is the minimum age of an id, plus the time between snapshots, plus the build: 22 to 34 s of records. It shortens that age for good on every busy shard, and multiplies the volumes. |
| Seal first, and then copy | 0.7 GB | The plan waits 4 to 10 s for 850 MB to be scanned and written, on the CPUs of the shard that is saturated. |
| Switch first, and copy the records afterwards | 0.7 GB, and 6 GB later | The links stay full for 50 s, and old ids wait as long. It needs a second staging with its own attestations. |
| Move only the senders' records, which alone prevent a double payment | 0.9 GB | No resend waits. But the export must still scan everything, and a busy payer's bucket stays large. |
| **Leave old records on the source, which seals them after the switch** | 0.7 GB | They would have been sealed within minutes anyway, and never cross a link. The new owner refuses their ids until then. |
| **And let the destination share one copy** | 0.07 GB | It needs no new message. The other nine copies are spread over all machines. |

## Residues

**The handoff lies.** It declares the residue sealed before it is. A sealed id without a witness was already refused with a retry hint, so the new owner needs no new
state, and can seal, move or lose the bucket as usual. The range follows as a message that is routed like a receipt. The model has both rules, and a counterexample for each.

**The seal starts after the handoff, not with the move.** Its quorum needs the backup exporters, which flush 2 to 4 s late, so an earlier start would rarely end before the
switch. It would compete with the copy, and an abort would have to undo it.

**The age of the boundary is measured.** A fixed 5 s is unstable: on a shard that is 6 s behind, every credit would become a late record, which costs a read of the store and is never
sealed, so the shard would fall further behind. The histogram of ages is reset by each snapshot and used only at one, so it is deterministic without being stored.

**Small buckets leave nothing.** Below 256 KiB the gain is less than the accounts, and the price is the same: a refusal for a second or two, and then a witness, for ids between 5 and 90 s old.

## Relays

| Choice | Why |
|---|---|
| Members pull, and a relay holds a request for up to 250 ms | A push can arrive before its manifest entry, and has no flow control. Announcing chunks costs a round trip and a new message. |
| One more relay may ask the source every 2 s | If all fell back after a timeout, a slow source would get ten times the load just when it is slow. A refusal shows that the relay is alive, so only silence promotes the next one at once. |
| Only eligible validators relay | A withholding one would cost each of its chunks a timeout. |
| Only the first 8 MiB of a bucket | One large bucket is limited by each destination's own link, and a faulty relay could trickle its share for minutes. |
| Requests to relays bypass the download pacer | Refused ones used up the credit that the relay's own share needs. The nine senders' pacers already add up to one rate. |

## A saturated source

On the 40 machines, the first version took the worst window at 300,000 requests/s from 9,300 to 1,115 ms. On the aged shard its 105 moves of 560 kB still took 6.7 to 13 s, in two waves, and two windows had 35 s. One run each.
That run was not traced, so these two causes come from the code, and only the first was reproduced.

**More relays fed the source's queue.** Four exporters at the pacer's minimum rate need 3.7 s for one copy, which is longer than the 2 s after which a second relay asks. Each extra copy lengthens the queue, which promotes further relays. We had
derived that growth, and wrongly assumed that one copy takes under 2 s. A refusal by the source now restarts the delay, and brings in its other validators. In the test of a saturated source, that took 6.1 copies and 45.6 s to 1.4 copies and 10.6 s.

**The switch waited for the source three more times:** for `Ready` behind its queued receipts, for a backlog that it sends per commit, and for an acknowledgement. The destination now tells the control state directly, and the source sends what is left at the cut.
That would make a hot bucket unavailable for long, so the control state allows it only for a small backlog. Streaming deltas from the start would do the same for large buckets, and pace their catch-up; it needs a backlog on the destination, and was not built.

The new schedule exposed an ambiguity: a parked receipt directly after its own request looks like one applied at once, so a restore wrote other records. Such a receipt now starts a block.

## The planner

In its model, moves of 7 s on the ramp at 300,000/s reproduce the large plan: 5% per plan falls behind, until the shard counts as a step. A plan now also removes all that is above 1.25 times
the mean, and a slow rise is confirmed after 2 s instead of 1.5 s of excess, which took over 10 s at a ratio of 1.15.

| A move takes | Peak ratio, before and after | Largest plan, before and after |
|---|---|---|
| 1.5 s | 1.34, 1.25 | 9, 9 |
| 4 s | 1.44, 1.37 | 9, 10 |
| 7 s | 1.72, 1.52 | 42, 18 |

**A known opening time enters as load.** The control state adds a forecast to the costs in its view. The planner, the plan check and the wire format then need no new concept; a separate list would have needed
a new query and an exception to the test for useless plans. Unbounded, a free `IssueTickets` could have raised the mean until no real shard looked hot.

**The planner's extra moves came from its destinations.** `aged-on-sale.toml` had caused 510 moves, which we had put down to cheap moves. Once the model's shards had queues and stalls, it gave 112 to 426 moves for 128 hot buckets.
A plan on the first report saw half of the shards before the rise of all traffic, or one just after a stall, and gave those everything. The hot buckets then cooled down for 30 s, so each repair moved ordinary ones, a dozen per plan.
With destinations judged by their earlier averages, the same runs have 107 to 131 moves. A saturated source reports less than it is offered, so it still needs a second plan about 3 s later.

## Left open

In a local run on saturated CPUs (3 shards of 10, 9,000 requests/s, 2 withholding), wiped validators were ready after 34 s, of which the download took 12 to 14 s. The pacer was probably at its minimum rate, since it
cannot tell a starved CPU from a full link. The catch-up of a large bucket is still limited only per commit.

## On separate machines

40 machines of 4 cores, a 50 ms round trip and 0.5% loss. Worst-window p99 in ms, one run each. Every check passed with nothing unresolved, except in the first row.

| Build | On-sale at 300,000/s | A sale at 180,000/s on an aged shard | Its first plan |
|---|---|---|---|
| `cd30b5b` | 9,300 | Requests time out | About 50 s |
| Small copies and relayed chunks | 1,115, with 6 generators that were often late | 35,190 | 6.7 to 13 s |
| The early switch, fewer relays, and [a backlog that follows its bucket](overload.md#a-backlog-whose-bucket-has-moved) | 1,252, on other machines | 6,909 | 5.1 to 8.5 s |

The last row's three changes were measured only together. Ordering the control shard's channel first on a saturated source is the next thing to try.

## The rules in release 0.2.0

| Step | Effect |
|---|---|
| The snapshot of the move | The residue is frozen, and left out of the export. It ends 3 s before the ids in use: their age is the 99th percentile over the shard's entries since its last snapshot. So a backlog, or many clients with late clocks, make a move copy more. |
| The handoff | The new owner counts the residue as sealed. It has no root yet, so it refuses those ids as `record_unavailable`, and clients resend. |
| At most 1 s later, or after a pending seal | The source starts a seal of all its residues. Until that ends, its validators build volumes at up to 80 MB/s. |
| The end of that seal | The source sends `SealedRange`, and drops the records. |

From protocol 4 the source expires no row between the cut and the end of that seal, so a jump of its ledger time loses none. That lasts for at most as many snapshot
intervals with blocks as half of `record_retention_ms` has.

After an abort the records stay frozen on the source, whose next periodic seal includes them. The times above scale with `snapshot_interval_ms`,
and the 256 KiB are at most half of `snapshot_interval_entries`.
