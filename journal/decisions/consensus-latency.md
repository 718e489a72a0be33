# Commit latency under packet loss and slow authors

## Problem

A lost packet stalls its TCP stream for 1.5 round trips. At 25,000 transfers/s a proposal and its batch are 15 packets, so
0.5% loss stalls 7% of them. With 2 of 10 validators silent, a vertex needs 6 of the 7 other honest votes, and in about half
of the rounds some vertex meets two stalls. Every validator then waits for it.

All numbers are p50 / p99 in ms from arrival at a validator to its durable commit, from `print_latency_table`: the real
consensus code in simulated time, 10 validators, a 50 ms round trip, 1 ms per log sync, 40 s, one seed. A run has
only 400 to 700 rounds, so a p99 rests on a few of them. Without loss every scenario gives about 114 / 142.

## Options

Each row changes one thing from the first, unless it says otherwise. Loss is 0.5%, and rates are per validator.

| Option | No faults, 100 kB/s | No faults, 400 kB/s | 2 withholding, 100 kB/s | 2 withholding, 400 kB/s |
|---|---|---|---|---|
| Grace of 1.75 round trips, fetch after 5 ms | 123 / 173 | 170 / 300 | 167 / 283 | 229 / 362 |
| Grace of 30 ms | 122 / 168 | 173 / 465 | 185 / 474 | 508 / 933 |
| Grace of 0.75 round trips | 123 / 172 | 177 / 472 | 187 / 496 | 462 / 836 |
| Grace of 4 round trips | 123 / 173 | 168 / 290 | 164 / 284 | 230 / 577 |
| Fetch after 100 ms | 123 / 172 | 162 / 285 | 168 / 341 | 230 / 392 |
| Always copy the proposal and batches to a second connection | 113 / 140 | 115 / 154 | 118 / 168 | 135 / 255 |
| That, and a grace of 0.75 round trips | 113 / 140 | 115 / 154 | 118 / 167 | 142 / 319 |
| That, and also copy the votes (grace 1.75) | 112 / 139 | 114 / 150 | 116 / 167 | 131 / 211 |
| **Copy proposals only while the measured loss threatens the quorum** | 123 / 173 | 116 / 205 | 118 / 178 | 135 / 212 |

- **The grace must outlast one retransmission.** The starting design had 0.75 round trips. A vertex that misses its round
  leaves an unsupported slot, and the fallback leader costs three more rounds, so waiting is cheaper. A round ends when its
  last eligible vertex is certified, so a long grace costs nothing without faults.
- **Fetching from a voter does not help against a stall.** We expected it to be the main remedy. The votes arrive one delay
  after the proposal was due, and the fetch takes two more, which is just when the retransmission arrives. It stays for
  messages that are really lost and for withheld batches.
- **A second copy removes most of the tail**, since both streams must stall. It doubles the bytes (64 to 116 kB per validator
  and round at 100 kB/s) and adds nine messages, each of which may wake a peer.
- **Copies of votes** gain little for another nine messages, because the next round's links already make up for a lost vote.
  They matter only with no spare voter: with 3 crashed at 100 kB/s, 133 / 240 became 117 / 207. We left them out. Repeating
  votes with the next proposal was not built, because they would arrive together with those links.

## Choice

Copies are sent only while they are needed. A validator counts the proposals that reach it long after f+1 votes for them,
which works with copies on or off, and compares that rate with the number of spare voters. A clean network sends none. The
price is the first column: with three spare voters and small batches it saves the bytes, and accepts a p99 of 173 ms instead
of 140. Proposals above 64 KiB are never copied, so peak throughput does not pay for it.

We rejected the simpler trigger of a slow own certificate. Copies hide that signal, so they would switch off again and again.

## An author that is always a little late

The long grace opened a weakness. An author that sends each proposal 70 ms late never misses a link, stays eligible, and
makes everyone wait. One such author raised the latency from 113 / 141 to **218 / 279**. Validators now stop waiting for an
author that uses more than a fifth of the grace on average. It then misses links and becomes ineligible, and the latency is
113 / 141 again. The other scenarios did not change.

For ineligible authors we also tried a short wait whenever the validator itself had voted for the vertex. Late withholders
then caused extra waits and bundles: 117 / 147 and 2.8 log syncs per round with 2 withholding. The wait now needs f+1 votes.

## Votes for a withholder's vertices

A trace of real processes with 2 withholding and 0.5% loss showed 2.3 vote bundles per round instead of 1. Late proposals
each got a bundle, a signature and a log sync of their own. Votes for an author that has recently sent an invalid message now
wait for the next bundle. With 2 withholding, simulated:

| | No loss, 400 kB/s | 0.5% loss, 100 kB/s | 0.5% loss, 400 kB/s |
|---|---|---|---|
| Before | 116 / 144, 2.31 syncs | 118 / 178, 2.45 syncs | 135 / 212, 2.89 syncs |
| After | 114 / 141, 2.01 syncs | 116 / 169, 2.16 syncs | 132 / 208, 2.62 syncs |

The same trace showed what the steady state hides. While the withholders were still eligible, their skipped slots stopped
commits for 473 ms at the longest after the first decision, and the run's longest commit gap was 857 ms. After its first 1.3 s,
the traced validator had no gap above 160 ms.

## Fewer vote bundles, and the end of the copies

At the on-sale's full rate, a round's proposals arrive up to 20 ms apart. A wait of 4 ms after the first gave 2.8 bundles and 3.7 log
syncs per round. A bundle is useless until a quorum of the round has votes, so proposals now wait for that quorum. The settings below were
switched every 7 s within one run of 160 validators, with copies on unless stated:

| Setting | Busy cores | p50 / p99 of all writes, ms |
|---|---|---|
| Wait for a quorum for a thirtieth of a round trip | 25.6 | 563 / 925 |
| **For a third**, first and last in the run | 25.3, 24.1 | 538 / 874, 536 / 878 |
| And 12 or 25 ms for the last proposal, instead of 4 | 24.7, 24.5 | 538 / 878, 538 / 884 |
| And a grace of 0.6 round trips | 24.7 | 540 / 880 |
| No copies | 23.9 | 612 / 1,026 |

The later votes broke the trigger for copies: a stalled proposal no longer arrived "long after" its votes, so copies switched off under
loss. By then datagrams with parity ([many-machines.md](many-machines.md)) repaired a lost packet without a second copy, and the copies and
their monitor were removed. Commit `9cf2a4f` is the first without them. A network that blocks UDP has the first row of the table of options again.

Proposals of a validator that has sent an invalid message are now ignored, instead of being verified and voted for late. Together with the
above, a round has 1.07 bundles and 2.06 syncs, and fetches fell from 0.3 to 0.01 per validator and round.

## Requests that missed their proposal

`one-committee-latency.toml` had a commit p99 of 168 ms in one early run, and 213 to 228 ms from `75dd2a7` on, with which a client sends each
turn's requests to one validator. We suspected the host. A trace showed regular rounds of 64 ms and no skipped slot, so the tail had to be
requests that waited a second round. Admission left up to 191 requests unverified until the proposal. When a burst of 150 arrived just before
it, all of them became a job, and the oldest, which had already waited a round, missed the proposal with it.

From 62 requests on they are now verified after 5 ms. A lower threshold for jobs was rejected without a measurement: on a loaded machine a job
waits several milliseconds for a CPU, and would miss more proposals.

## Votes that waited for execution

The same trace showed a vote that was durable after 1.5 ms and left after 5.9. The turn that votes also decides a block, and effects leave only
when the turn ends, after execution. In the on-sale that took 6.1 ms on average and 12 ms at the 90th percentile, and a round waits for the
slowest of eight validators.

The settings below were switched every 8 s in one run of 160 validators at 60,000 requests/s with a promoter share of 25%. Each row includes
those above it. The figures are means over seconds.

| Setting | Busy cores | p50 / p99 of all writes, ms |
|---|---|---|
| Before: first, middle and last in the run | 20.5, 18.7, 18.7 | 496 / 793, 515 / 839, 498 / 816 |
| A turn that releases a durable message ends at once | 20.0 | 509 / 818 |
| Execution waits up to 10 ms for that message; twice | 21.2, 19.5 | 467 / 752, 474 / 761 |
| Verification of peers' batches waits too | 20.5 | 460 / 736 |
| **Certification waits too** | 20.5 | 457 / 733 |
| Rejected: execution alone waits, up to 4 ms | 18.9 | 496 / 797 |
| Rejected: execution alone waits, with 1 or 0 ms between turns instead of 3 | 20.2, 20.2 | 477 / 768, 452 / 726 |

The first step gains nothing alone, but the second needs it. The cost is about 0.8 cores: a block's signature no longer shares a write with the
votes, and shorter rounds are more rounds. Turns stay 3 ms apart, since a slower host has no CPU to spare. Nothing waits while a second commit is
pending. With both changes, the commit latency of one committee fell from 130 / 213 to 119 / 150 ms.

**It made a network without delay dearer.** Attestations now left later and rounds were shorter, so commits overtook them, and each validator
verified small batches itself. Those now wait up to 50 ms from their arrival, which a wide-area commit takes anyway. One run each, 4 shards
on 20 CPUs, offered 135,000 transfers/s; the first row includes a backlog that it was working off:

| Version | Settled/s | CPU µs per transfer | p50 / p99, ms |
|---|---|---|---|
| Before either change | 142,600 | 133 | 554 / 3,734 |
| Votes first | 125,500 | 155 | 420 / 1,817 |
| **And the wait for attestations** | 134,700 | 140 | 156 / 443 |

**Not built: sending a proposal before its sync.** A restarted validator could skip the round after its last durable one. But if a whole
committee restarts, everyone skips the same round, and it never gets a quorum.

## The rules in release 0.2.0

A vote waits until all proposals of its round have arrived, or for `max_vote_delay` after a quorum has, or for a third of a round trip. A vertex of an ineligible author that is too late
for a strong link waits for the next round's ballot, for at most two round trips. Received ballots stay unverified until they would complete a quorum.

With 2f+1 certified vertices of round r, a validator proposes round r+1 as soon as one of these holds:

- Every uncertified vertex of round r has had its wait, by the table below.
- f+1 proposals of round r+1 omit each of those that has not.

The **grace period** is 1.75 measured round trips, which outlasts one TCP retransmission.

| Author | Wait after the quorum |
|---|---|
| Has sent an invalid message, or uses more than a fifth of the grace period on average | None |
| Not [eligible](../../docs/consensus.md#eligibility), or has missed a round that is still undecided | A sixteenth of the grace period if the vertex has f+1 votes, otherwise none |
| Eligible, and no peer has voted for the vertex | Half the grace period |
| Eligible, and a peer has voted | The grace period, and at least half of it after the own vote |

The proposal **abstains** from each eligible author whose vertex is uncertified and lacks this validator's vote. An author whose
vertex meets abstentions proposes its batches again in its next vertex.

Until f+1 validators have proposed round r+1, `min_round_interval` must also have passed. A validator that is behind jumps to the newest round.

An idle committee has no rounds, and writes only one [heartbeat](../../docs/ledger-time.md#clock-jumps) per minute. A validator proposes only while it has payload, while a certified
vertex with payload is uncommitted, or when a peer needs the round.
On becoming idle it tells its peers its newest commit, and repeats that
until each has confirmed it. A peer that is down thus costs one small message per second.
