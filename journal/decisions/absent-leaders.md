# Skipping an absent leader

## Problem

Every eligible author leads in every round, so one missing vertex stopped commits until a fallback leader had decided its slot, three
rounds later. Each of those rounds also waited a grace period for the same author. When two validators per committee began to
withhold, the median of the on-sale rose from 600 to 1,500 ms for two seconds, and that window's p99 was 2,233 ms.

## Options

| Option | Verdict |
|---|---|
| Skip when 2f+1 children omit the link, as in Mysticeti | Unsafe here. We commit on 2f+1 *uncertified* proposals, so a later anchor may see only one linking child and must still commit. It then cannot tell that case from a skip. |
| Commit on 2f+1 certified children, and use that skip rule | Safe, but two more one-way delays in every commit. Not built. |
| Use the slots of round r+2 as anchors | Saves one of the three rounds. Not built. |
| **Skip when 2f+1 validators promise never to vote** | The vertex then cannot be certified, so no anchor can reach it. Chosen. |

The old rule jumped to the anchor's round after a skipped slot. A validator that sees the abstentions does not know the anchor yet, so
both must now continue with the next slot. The anchor itself is committed only if a round loses all of its slots, which keeps the rule
live against a scheduler that starves the eligible authors.

## Steps

Worst-window p99 of the window in which withholding starts, 160 validators at 60,000 requests/s, one run each. The first two rows have
15% purchases in that window. The others are `on-sale.toml`, which has none there, so only rows of one group compare.

| Version | p99, ms |
|---|---|
| Fallback leaders only | 2,233 |
| Abstentions, and votes that wait for a quorum of proposals | 1,467 |
| `on-sale.toml`: the same with datagrams and a cheaper client | 1,020 |
| A wait that depends on the votes, and a fetch after the first vote | 748 |

Abstentions alone left about one shard in four with a stall of 450 to 870 ms. Traces showed three causes, each a vertex with too many
votes to be skipped and too few to be linked:

- **A late proposal.** Validators voted for it and proposed 10 ms later, before the certificate. They now wait half a grace period after
  their own vote.
- **A batch that reached only f validators.** The fetch started at f+1 votes, which never came. For an eligible author it now starts at
  the first vote.
- **The rounds up to the fallback leader waited again** for the author that had caused the stall, 140 ms each. They no longer do.

After these, no shard in the on-sale had more than 200 ms between decisions when withholding started.

## What a review found

An author first proposed its batches again after a single abstention. One faulty validator could thereby make a slow author repeat
committed batches for ever. An author that is not eligible now needs f+1 abstentions.

## A congestion test failed

The author also sent those batches again. On a saturated uplink a large vertex was late, was skipped, and was sent again behind its own first
copy: the shard ran no round in 2 s, long after the link had recovered. The new vertex now only names the batches.

## Faulty validators that never wait

A validator stopped waiting as soon as f+1 others had proposed the next round. f faulty ones that skip the grace period and one honest one that has
every certificate were enough, so the other honest ones omitted a slightly late author: only 4.2 of 7 honest authors stayed eligible. The wait now ends per author,
when f+1 proposals omit that author. Waiting for 2f+1 proposals instead would never end early while f validators are silent.
