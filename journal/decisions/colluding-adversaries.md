# Adversaries that compose their own messages

## Problem

Release 0.1.0 passed 100,000 seeds, and a review then found nine ways in which f validators harm a shard with
well-formed messages. The behaviors only dropped, delayed and altered what a correct validator sent, so no seed had a
large batch, an old round or a flood. The checks were safety and convergence within 120 s, so no seed would have
failed with one either.

## Options

| Option | Result |
|---|---|
| One script per known attack | Kept as directed tests. They find nothing new. |
| Random fields in signed messages | That is `MutateMessages`, which had found none of the nine. An attack needs a vertex that is accepted, many times in a row. |
| One process with the keys of all members | Not built: it cannot run as separate real processes. |
| Independent dimensions, drawn per phase from a seed that the members share | Chosen. Members act together without a channel, in the simulator and on real hosts. |
| Comparing each run with a control run without the attack | Not built: it doubles the cost, and the ratio of two random runs has long tails. Fixed bounds in a focus without other faults were enough. |

## Result on the old code

The protocol code of 0.1.0 (`edbbaa7`) with the behaviors and invariants of `5d5b3f0`, on `Scenario::generate_attack` for
seeds 0 to 599: 174 failed. A seed reports only its first violation. Each is attributed by its invariant and its tactics.

| Fault | Invariant | Behavior | First seed | Seeds of 600 with that invariant |
|---|---|---|---|---|
| 1. Unbounded commits and blocks from repeated batches and old rounds | Written bytes; turn time | `compose_batches` | 120; 242 | 8; 3 |
| 2. Batches of invalid signatures are verified without a limit | Job backlog | `compose_batches`, `collude` | 62 | 6 |
| 3. A repeated digest pins the log | Log age | `compose_batches`, `collude` | 6 | 18 |
| 4. Split certificates and invented links slow rounds | Not found | | | 0 |
| 5. Pulls starve the repair of a channel | Latency | `flood_requests` | 234 | 4 |
| 6. Long descendant chains fill a client | Heap of a client | `pad_certificates` | 33 | 1 |
| 7. Padded bundles are proposed again | Proposed bytes | `pad_bundles` | 13 | 28 |
| 8. Stale ledger time after an idle period | Ledger time | `compose_vertices`, `split_certificates` | 72 | 4 |
| 9. An ineligible author is first | Fairness | Mostly `compose_vertices` | 5 | 69 |

The other 33 exceeded the bound on a validator's heap or on its sent bytes, through valid batches, the largest ticket
issues, or a client's block requests. The 1.17 GB block of fault 1 is out of a seed's reach; its amplification is not.
`split_certificates` raised latency to 3.4 s in one seed, and in none above the bound of 5 s.

No seed contains a script, but the test was not blind: the dimensions and invariants were written with the list of
faults at hand. The first version found 1, 2, 3, 7 and 9. These changes added the rest:

| Fault | Why it was missed | Change |
|---|---|---|
| 5 | A faulty recipient still proposed the pushed segments, so none was lost | Ignoring requests includes bundles |
| 6 | The one padded reply per block went to a connection that discards replies | Four per client and block, and half the bound |
| 8 | The wrapped validator kept the committee busy with its dropped proposals, and a silent author was ineligible | It receives no requests, and the member follows rounds with empty vertices |

## Wrong guesses

- Fairness was first reported at once, after as few as 15 blocks, and hid every later violation. It is now reported at
  the end of the phase.
- Log age first counted all rounds. A member that keeps an idle committee running makes rounds without blocks, and so
  without snapshots. It now counts only rounds under load.
- Written bytes were first bounded by four times the bytes received, and the table above used that bound. It allowed
  any flood of new batches, and forbade naming a batch twice, which correct authors do too. Consensus budgets each naming
  per second, so the bound is now a rate.

## Findings on the fixed code

| Seed of `generate_attack` | Finding | Fix |
|---|---|---|
| 210 | A client's block requests made a validator send several hundred MB/s, within its CPU budget | Replies to queries are limited to 100 MB/s |
| 26 | A batch of 4,096 ticks used 4 kB of its author's budget and 1 MB of memory: a heap of 625 MB | A batch is charged at least 128 bytes per item |
| 4234 | A client that exceeded one validator's payload budget delayed its bundles and other clients by 2 s | The backlog stays in admission, where bundles and light clients pass it |
| 379 | After those two fixes, 512 proofs per vertex used the whole budget, and no payment was proposed | Proofs take at most half, and a batch has each witness once |

Two failures were the simulator's own. Its operator repeated a rejected activation byte for byte, which is ignored. And
upgrades restarted validators under the leader scheduler, which drops every reply to a fetch; no fault model allows that.

On real processes, the reads after the load never finished while three validators withheld. 512 concurrent scans
overflowed the query queues of the other seven, the client retried them as series over several heights, and on the idle
shard those kept the queues full. A full queue now drops its oldest waiting series, and the reads take 3 s. The simulator
missed it because its clients have at most 40 calls open.

Seed 9398 on `e40c06f` stopped a shard for good. After a restart of the whole committee, two correct validators of four
chose a snapshot that the third and a faulty one offered, although their logs could reach it. The faulty one then served
false manifests, and no later snapshot could be certified without the two. Delaying the search would have made liveness
depend on a timer, so a refused download is now abandoned whenever the log continues from the executed state.

Seed 12925 on `ef123ee` stopped a shard too. A laggard that the committee needed for its certificates lacked a staged bucket. With
timers of zero, its search for a snapshot used up its whole budget at each peer, so they dropped its requests for the bucket's one
chunk. Requests for offers, offers and transfers now have a budget each.

## Varying the delivery

A review of `0128b03`, which passed 20,000 seeds, found five more faults. The members always treated all correct validators alike,
answered at once or never, and met only idle, healthy peers. No invariant looked at the progress of a single validator.

Added: rules per kind of message (audience, delay, repetition, extremes), vertices that change from round to round, outages and hot
spots at correct validators, charges for disk reads, and bounds on file reads, commit gaps, the round rate and the catch-up.

The protocol code of `0128b03` with these changes gave the results below. Its simulated archive charged what its index read, without
the larger groups after a restart. The test was not blind: the faults and their directed tests were known, and the dimensions and
their weights were revised four times with them in view. A full sweep was too slow, so the seeds were selected by the tactics that they draw.

| Fault | Invariant | Seeds | Found in |
|---|---|---|---|
| Alternating heights re-read the archive's index | File reads | 784, 3644, 4844 | 3 of 12 selected floods |
| Alternating offers stall a search for a snapshot | Catch-up | None with today's weights | 0 of about 100 selected. An earlier version found it once in 216 unselected seeds. |
| Vertices for one busy author raise its budget | Round rate | 8664, 13044 | 2 of 33 selected hot spots |
| Unvotable proposals exhaust a victim's reply budget | Commit gap | None | 0 of 59 selected. Peers refused the victim's fetches in 7 of 10 traced seeds, but never for 3 s. |
| Late replies raise the timeout of fetches | Commit gap | 1794, with a timeout of 12.8 s | 1 of 38 selected. The variant in state sync was not found: at worst 4.3 s. |

Independent dimensions are poor at faults that need five things at once. Two fixed kinds of vertices in alternate rounds drew the
combination for the reply budget in 13 of 200,000 seeds. Cycling through 16 random kinds drew it in 59 of 20,000, but weakly. The next
step is a search that keeps and mutates the tactics which came closest to a bound.

Wrong guesses:

- A delay that grows with the time since the first reply passes the timeout too early or never. It now grows per message.
- The bound on ledger time does not hold across an outage: a request that joins a stalled round gets the time of that round.
- Floods found nothing in the archive while they began at height 0, and ended by their CPU budget before there were old blocks.
- Exempting leases from the bound on the retained log had switched it off for every coalition. The simulator now scales the
  allowance for leases down, as it does the caches.

## Withheld services, and invariants on single requests

Two of those five faults were still missed. Tracing the near misses showed three general gaps:

| Gap | Change |
|---|---|
| A laggard is needed for a quorum only if all three kinds of messages that certify a block are withheld, and each kind had its own draw | Votes, certification, verdicts and relay are each withheld as a whole |
| In 39 of 45 traced recoveries the search for a snapshot ended with its first replies, before or after the second outage | The second outage holds each kind of message from its first use |
| A refused fetch is usually repaired by another peer, long before a commit gap of 3 s | A correct voter must answer each first fetch within 1 s, and a search must end within 9 s |

Values also became cycles per recipient, with stale messages and an extreme or an offset for each counter.

The old behavior was put back into the code of the day: the `discovery.rs` of `0128b03`, and its reply budget of 16 MB/s per peer that drops requests, with
fetches from any peer. The directed test of the reply budget fails on that, with a gap of 3,950 ms. Seeds were selected by behavior, disturbance and committee size,
and not by their tactics.

| Fault | Invariant | Seeds | Found in |
|---|---|---|---|
| Alternating offers | Search | 15779, 37764 | 2 of the 554 seeds below 43,000 with an early outage and 4 validators. The trace of the first shows the alternation, and it passes with the fix. |
| The reply budget drops real fetches | Fetch | 404, 514, 1094 and six more | 9 of the 202 seeds below 5,000 with `vary_delivery` and 4 validators. Those three pass with the fix. |

In all nine the refused request was for a vertex, and the budgets that we traced had not been used up by uncertified batches. The route of the directed test, by refetched batches, used up a correct
validator's budget in one traced seed, but no fetch of a certified batch met it. The first row predates the independent recipients of batches, and the other three faults were not run again.

The search was not blind. Both faults and their tests were known, and the weights were revised twice with them in view. Only seed 37764 comes from a range that was
run after the last revision for its fault. Two findings in 43,000 seeds is weak: one run of 20,000 may miss it.

Wrong guesses:

- The fetch invariant first failed 31 of 390 seeds on the old behavior and none on the new, which looked like success. But it also counted batches whose log was
  long released, and missed a fetch that precedes the first link.
- Most dropped requests in the traces were those of the faulty validator itself.
