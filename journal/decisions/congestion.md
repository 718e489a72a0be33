# Congestion collapse

## Problem

On separate machines, shards whose links had once saturated stayed saturated for minutes, and committed almost nothing
([many-machines.md](many-machines.md)). We believed that repeated fetch replies were the cause, and planned to drop a
reply while an earlier one was unsent. **That guess was wrong**, and the planned fix would not have helped.

## Reproduction

The simulator got one FIFO queue of limited bandwidth per node and direction. Three shards of ten take 1,500 transfers/s,
which is about 300 kB/s per validator. One shard's links carry 600 kB/s, but only 100 kB/s from second 4 to 12. Frames
that were queued then keep their slow times, so the disturbance lasts longer than those 8 s. We counted bytes by message.

Fetched batches were under 1% of them. The bytes were ordinary batches, full of **copies of relayed segments**:

1. A round takes seconds, but the relay timeouts are multiples of a commit time that is capped at 1 s, and that is only
   updated by commits.
2. So within one round every validator pulls every channel, and each reply has up to 256 KiB of the same segments.
3. Every validator proposes its replies, up to 1 MiB per vertex, to nine peers. The next round is slower still.

The backup of each push also timed out before the primary's vertex arrived, which doubled the first load.

## Options

Each row adds to the one above. The figure is the end of the first 3 s in which the shard ran 10 rounds again.

| Change | Uplinks limited | Downlinks limited |
|---|---|---|
| None | Never: 4 rounds from second 8 to 44 | Not run |
| A second proposal of a segment also waits for own vertices: 2 for a backup, 6 once it is proposed. A pulled bundle whose first segment is proposed counts as a backup. | Second 23 | Never: 7 rounds from second 8 to 44 |
| A busy shard asks for segments only after 4 rounds without one, one validator per round | Second 23 | Second 17 |

With the last row, bundles between shards peaked at 2.5 times their normal bytes, against 10 times before.

Timeouts in rounds need no estimate, and slow down exactly as much as the shard does. We rejected two alternatives on paper:

- **A higher cap on the commit time.** It reacts only after a commit, and one outage would slow repairs for 20 rounds.
- **Dropping duplicates in the transport.** The copies come from different validators, and each is sent only once.

## Copies in repairs

An unrelated change of timing made the uplink test fail: the shard ran 14 rounds in the 20 s after its links were back. A log of every proposed
bundle showed why. One short run of segments was in a vertex that had not been committed, and all later ones were in the early window.
Each pull for that gap brought 200 kB, from a sequence number that was long outdated. A vertex with it took 3 s to reach nine peers, missed
its round, and so made the next validator repeat it: 1,525 kB of copies in 10 s, and no new segment among them.

A repair is now trimmed when it is proposed. In the same run the copies fell to 35 kB, and the shard was back at 14 rounds per 2 s from
second 24. Copies from backups, 500 kB in that run, are left as they are.

## One gap per repair

The trimming above kept only the first gap, and seed 26039 found the cost. While a correct destination validator was down, its partner among
the relayers was faulty, so about every sixth segment was lost. The faulty one had shown those segments in batches that were never committed, which made
each repair count as a copy. A gap then took the gap timeout, a turn and the execution timeout: 1.1 s for 6 segments, while the source sent 15 per second.
Our first reading of that seed, that a correct author's vertices were never linked, was wrong.

| Option | Result |
|---|---|
| Keep the whole answer | The copies above |
| Keep everything up to the last gap | Not run: it copies the early window between the gaps, which is most of the bytes |
| **Split the answer around the stored segments that are larger than a bundle's proof** | One repair fills all gaps, and is never larger than the answer. The tests of saturated links pass unchanged. |

With every fourth segment lost in that way, a transfer was not settled after 3 s, and now is.

## Relay by too few validators

With votes sent before execution, the test failed again, for another reason. The stall had left only f+1 validators eligible, for 45 rounds.
They proposed all bundles, about 30 kB per vertex, which filled their uplinks, and every round waited for them. The relay now ignores
an eligible set of that size. Ten runs of the uplink scenario (five seeds, two load report intervals):

| Eligible sets that the relay ignores | Runs with 10 rounds in seconds 24 to 26 | Fewest rounds then |
|---|---|---|
| None | 8 | 4 |
| **Up to f+1 members** | 10 | 10 |
| Up to f+2 | 10 | 14 |

We kept the smaller limit, because an ignored set also gives turns to withholders, and that cost was not measured. The test passes with no margin.

## Streaming on a full link

A change in how signatures draw random numbers made the uplink test fail again. Over 14 seeds, 3 ran fewer than 10 rounds in seconds 24 to 26, so it had
been passing by luck. Copies of segments were again most of the bytes after the outage, and we tried four ways to hold them back:

| Change | Seeds that fail, of 14 |
|---|---|
| One or two backups per sender and vertex | 3, 2 |
| A byte limit on backups and repairs that doubles per vertex | 2, 2 |
| Second proposals wait for decided rounds instead of own vertices | 2 |
| That, with the byte limit | 1 |
| Those, and no copies from an author whose vertices are late, and later repairs | 3 |
| **None of them, but no batch is streamed while a round is overdue** | 2, and 0 after receipts shrank by a third |

**The copies were a symptom.** During the outage each validator streamed six batches to nine peers, which is 13 s of its link, ahead of the votes that would end
the round. Three links stayed full long after the others, and the segments in them were then really missing. With the last change most seeds recover about 2 s earlier.
Adding the other changes to it made most seeds recover sooner still but one fail, so they were dropped.

The uplink test now runs seeds 0 to 14. They reach 12 to 18 rounds, and the minimum is 10.

## Large repairs

Attestations of checkpoints shifted the timing, and seed 10 of the uplink test ran 1 round in seconds 24 to 26. A log of every proposed bundle showed a repair of 116 kB at second 18.
Its vertex needed 2 s to reach nine peers. In the next round, five validators proposed the same segments again: their six vertices had been counted from the arrival of their bundle, and not from that repair.

| Change, each added to the one above | Rounds of seed 10 in seconds 22 to 24, and 24 to 26 | Fewest of seeds 0 to 14 in the latter |
|---|---|---|
| None | 1, 1 | 1 |
| Each repair is trimmed after the previous one of its channel, so that a vertex has no two copies | 1, 1 | 1 |
| The six vertices count from the proposal that postpones a bundle, once per bundle | 2, 6 | 6 |
| **A vertex has 16 KiB of repairs, which doubles while more remain** | 13, 14 | 13 |

We first took the double copy for the cause, which was wrong.

## Fetches

A validator that catches up through a slow downlink has a weaker form of the problem. A reply with rounds is 570 kB, and
it asked the next peer after at most 1 s. Fetch timeouts now follow the reply times of f+1 peers. After 9 s of downtime, a
validator with 800 kB/s is level 16 s later. We did not run that case without the change. With 500 kB/s, and the change
applied to batches but not to rounds, it never caught up.

Seed 33919 showed the other side of the backoff. A request for a batch that had become 8 rounds old switched to the bulk timer with all its attempts counted,
so its timeout jumped from 155 ms to 1 s. Every second attempt also went to a random voter, four times to the faulty one. Three lost requests then
took 3.3 s in 9 of 12 seeds. A request now keeps the timer that it started with, and voters take turns: under 2 s in all 12.

## Left as it is

- A validator that is behind still receives all live traffic, and discards what is beyond its window. See
  [catch-up-needed-twice-the-bandwidth.md](../bugs/catch-up-needed-twice-the-bandwidth.md).
- Delays above 16 s are not measured, so a fetch is repeated at least that often.
- Votes have no priority over batches in a shared queue outside the machine.

## The rules in release 0.2.0

| Repeated | Waits for |
|---|---|
| A relayed segment, proposed by its backup | A timeout, and 2 own vertices |
| A segment that is proposed but not executed | A timeout, and 6 own vertices |
| A pull of segments by a busy shard | 4 rounds without a new segment, plus one per validator earlier in turn; then n rounds |
| A fetch of batches or rounds | Twice the time that f+1 peers have recently taken to reply, up to 16 s. For rounds also their share of 1 s, which 128 rounds get. |
