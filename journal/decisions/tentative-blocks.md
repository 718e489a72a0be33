# Fewer delays per hop

## Problem

A purchase took 19 one-way delays (d), 475 ms at a round trip of 50 ms, and the target for the on-sale's p99 was 550 ms. A quarter of the
requests at the peak are purchases, so that p99 is the p96 of a purchase.

All runs here: 40 machines of 4 cores with 4 validators each, 50 ms round trip, 0.5% real loss, 2 of 10 withholding, 60,000 requests/s of the
peak mix with the promoter already spread, 30 s, one run each. A p99 is that of the second and third window.

## Trace and roofline

We logged every proposal, ballot, decision, execution and certificate of 128 honest validators of `0128b03` for 5 s.

| Step, ms | Mean | p90 | Floor |
|---|---|---|---|
| Last needed ballot to proposal | 1.5 | 2.1 | 0.3: six signatures, a coin share and a signature |
| Proposal to sent: the log sync and two wake-ups | 2.0 | 3.2 | 0.5 |
| In flight, and waiting for the recipient's thread | 27.4 | 29.7 | 25 |
| Last proposal to vote | 2.0 | 4.9 | 0.4 |
| Vote to sent | 1.9 | 3.1 | 0.5 |
| In flight | 26.6 | 30.9 | 25 |
| **Round** | **67.1** | 75.3 | 52 |
| Own proposal to decision | 99.3 | 109.2 | 78 |
| Decision to executed, 570 entries | 4.5 | 6.6 | 0.5 |
| Executed to certified | 29.8 | 33.9 | 25 |

The steps add up to 61 ms. A round takes 67 because it waits for the slowest of eight authors, twice. A validator used 10 ms of CPU per round, so
the committee was waiting, not computing.

A hop was the wait for a vertex (34 on average), 99 to the decision, 4 to execute, 30 to certify and 25 to relay: **192 ms**, of which only 42 were
above the floor of 6d. With every overhead removed, the three waits for a vertex would still put the p96 of a purchase near 525 ms. So
the target needed fewer delays, and not a faster round.

**A wrong trace came first.** It showed 27 µs per signature and rounds of 75 ms, and we began to plan threads for that. The build had link-time
optimization off and 64 code generation units, with which the field arithmetic of the signature library is not inlined. That triples its cost.

## Options

| Option | Gain per purchase | Verdict |
|---|---|---|
| Signatures go straight to the next shard | 2d | Built |
| Execute and sign before the decision | 3d | Built |
| Signatures go straight to the client | d | Built |
| Execution on its own thread | About 2 ms per hop at this load | Not built. Execution fits in a gap of the round, in which the thread is idle anyway. |
| f+1 signatures for other shards | A few ms | Rejected. A credit could then be visible before a read can see its debit. |
| Link vertices before they are certified, for rounds of d | About 3d at the p96 | Rejected on paper. A link to a vertex that is never certified blocks the round, and a second proposal can split the votes. |
| Two interleaved DAGs | 1.5d in the mean | Not built. It doubles the cost of rounds, which is most of the CPU time. |
| Rounds of all shards in phase | About d at the p96, nothing in the mean | Not built. A late round then costs a whole one. |
| Reserve seats while the buyer is debited | A hop | Not built. The seller cannot know whether the buyer has funds, so anyone could hold seats. |
| Send a proposal before its sync | About 20 ms | Rejected. After a restart nobody knows what was sent, and a whole committee could skip one round. |

## Results

Each row adds to the one above.

| Change | Round, ms | Purchase p50 | p99 of all |
|---|---|---|---|
| `0128b03` | 67.1 | 620 | 714, 706 |
| Early relay, and peers' batches verified after the vote | 64.4 | 552 | 630, 618 |
| Tentative blocks | 63.1 | 460 | 532, 552 |
| [Datagram streams](packet-loss.md), on a busier host | 65.3 | 474 | 532, 546 |
| The same, on other machines | 64.6 | 462 | 526, 524 |
| Clients assemble the certificate | 64.2 | 432 | 494, 494 |

The first two changes were measured only together; the shorter round belongs to the second. The datagram streams cut the clients' resends from 18,000 to 2,200.

A round now has four broadcasts: the proposal, the block signature, the ballot and the verdicts. Doing the work during the log sync lets two of them share a write with the
other two, but the round then waits for it. We kept the four.

| During the log sync | Round, ms | p99 of all | CPU |
|---|---|---|---|
| Nothing | 64.2 | 494, 494 | 0.73 cores per machine |
| Verification of peers' batches | 66.6 | 502, 512 | 0.70 |
| That, and execution | 67.2 | 508, 532 | 0.70 |

## Tentative blocks

This is the tentative execution of PBFT. The support rule already says that a leader is committed once f+1 honest validators link it, and 2f+1 signatures
include f+1 honest ones. So a signature that is sent with such a link proves as much as one after the decision.

- **The order had to be known earlier.** It came from the coin of round r+1, which is revealed with the decision. The coin of round r lets a faulty author learn
  the order before it proposes. It could already try from all f positions at no cost, so its chance is the same.
- **A header had to name its round.** A commit of round r that is skipped whole can return in round r+1 with the same contents and ledger time. f honest signatures from
  each round would then make a certificate that neither round supports. `write_set_hash` now covers the consensus position.
- **Rollback reopens the last snapshot.** An undo of one commit would have to cover caches, channels, moves and seals, in code that almost never runs. Restarting the
  process would stop its votes too. A replay from the snapshot uses only what a restart does, and its last header is compared with the certified one. None happened in the runs above.
- **The simulator's invariant changed.** It said that honest validators never sign two headers at one height. It now says so of final signatures and of any header with f+1
  honest signatures of either kind, which is the condition for a certificate.
- **The pause after a rollback first shrank by one per confirmed commit.** 32 of those undid each doubling, which allowed 10,417 rollbacks per million commits. It now halves per
  4,096 commits, which allows at most 250. Each replays up to a snapshot interval, during which f silent validators stop certification.
- **Faulty validators can force rollbacks, but few.** In a simulated committee of ten that had no faulty signatures, a faulty leader equivocated every 25 rounds, and the others' votes
  certified its vertex on one victim at the end of the grace period. Over vote delays of 50 to 140 ms, 3 of 101 attempts caused a rollback, and at best 1 of 7. The others fetch the
  certificate from the victim before they abstain. The longest time without a block was 460 ms in the runs with a rollback, and 508 ms in the others. With four validators, a rollback after 13.5 s at
  5,000 transfers/s delayed the next transfer to 292 ms of simulated time; that snapshot's age was not checked. The pause is per validator, so seven victims allow one rollback per 585 commits
  in the long run. We rejected a pause that any refuted signature starts on all validators, because one faulty validator could then keep it on for free.
- **Seeds rarely roll back, so we forced it.** With every seventh tentative commit refuted and no pause, seeds 0 to 399 passed with 35,037 rollbacks.
  They do not look at memory per batch or at unknown versions: a review found that the batches of an undecided commit were never evicted, and that the relay panicked on such a version.

## Early relay

Every validator sends one more message per block and channel, so it is limited to a block's 16 busiest channels.

We first gave each channel a fixed relayer, to keep the number of active paths low. `shard_recovers_under_load_from_saturated_uplinks` failed with 4 rounds in 2 s: while
a destination's rounds are slow, all bundles of a source collect in one author's vertex. Relayers now rotate with ledger time, which all sources share, so authors still get equal parts.

Segments shrank from 128 to 24 KiB so that one block's output can go to several authors, each of which sends it ahead of its vertex. With the datagram streams, the hot shard of
`hot-shard-loss.toml` went from 5 to 14.4 rounds/s.

## Tried and dropped

| Change | Result |
|---|---|
| A shorter timeout before a gap in a channel is pulled | `shard_recovers_under_load_from_saturated_uplinks` failed in all three variants |
| Executing small batches without waiting for their verdicts | A p99 of 480 and 486 ms against 494 in one run, which is within the variance |

## The whole on-sale

Alternating runs of `on-sale.toml` on the same 40 machines, with an archiver. Every check passed with nothing unresolved.

| Commit | Worst-window p99, ms | Purchase p50 | Cores of one machine's 4 validators, first two runs |
|---|---|---|---|
| `0128b03` | 698, 738, 704 | 587, 606, 599 | 0.60, 0.60 |
| `675f991` | 534, 569, 524 | 428, 434, 435 | 0.75, 0.73 |

**On one machine the change is a loss.** In consecutive runs on 32 vCPUs, `0128b03` had a worst window of 811 ms at 346 µs per request, and `cd30b5b` 12,568 ms at 410 µs.
Its median was lower, 384 against 447 ms. Another run, which shared the machine with tests for 100 s, had 4,103 ms.
`one-committee-peak` settled at best 248,000/s before and 209,000/s after, in one run each. Both kept a p99 under 1 s up to 169,000/s.

After the changes in [cpu-per-request.md](cpu-per-request.md#a-second-round), `b07b5ed` had 558, 506 and 514 ms, alternating with 754, 704 and 714 for `0128b03`. Both used 0.72 to 0.74 cores per
machine, as the mean of all 40 in the first two pairs.

At `cd30b5b`, an aged shard failed as it did before. With 80,000 payments/s for 200 s and then a sale at 180,000/s, both commits timed out more than 1% of the requests of all six windows.
During the payments their p99 was about 1,000 and 360 ms. Sealing by size instead of by age would shrink what a move must carry.
