# Both relayers of a part were in one site

**Found by** the stadium workload on separate machines: for 5 s after the loss of a site, the p99 was 2 to 3 s. In the simulator, the loss of validators 8 and 9 of each committee cost nothing, and that of 2 and 7 did.

**Cause.** A part's backup relayer was the next in turn after its primary, and turns alternate between the halves of the committee, so that neighbors do not share a part. In a committee of 10 that pairs
validator i with i+5. With five sites, those two are one site. The blocks around the loss still name them, so only a pull delivered their parts, about five commit times later, and each channel waited behind its gap.

**Fix.** The backup is the first in turn whose index differs from the primary's neither by a multiple of 4 or 5 nor, if possible, by 1. Primaries are unchanged, and committees of 4 too. Relayers are local policy, so no block changes.

| Measurement | Before | After |
|---|---|---|
| Simulator, 3 shards of 10, the worst second's p99 for the loss of each of five sites, ms | 550, 889, 1,165, 1,481, 1,494 | 587, 563, 742, 572, 626 |
| Real processes, the worst second's p99 in six runs, ms | 1,451, 1,963, 2,017, 2,020, 2,108, 2,133 | 1,014, 1,025, 1,034, 1,049, 1,065, 1,106 |
| The same runs, the worst window's p99, ms | 1,196 to 1,648 | 1,017 to 1,070 |

The real runs had 4 shards of 10 at 12,000 transfers/s, the stadium's five sites, one withholding validator per committee, and their data in memory. Three ran at a time, old and new side by side, on 10 AMD EPYC vCPUs each.
While the site is down, the p99 is about 800 ms, since every quorum then includes the farthest site.

| Also considered | Verdict |
|---|---|
| Relay only through eligible validators when just f+1 are, or through the union of both shards' sets | Built first, as a wrong guess. The p50 and p99 were within 3% before the loss, and no better after it, in one run each. |
| A second backup | It needs no assumption about sites, but adds a push per part at all times, and a second copy in a vertex after each loss. Not built. |
| Pull at once when the eligible set shrinks | It shrinks under congestion too, when [copies do harm](../decisions/congestion.md). Not built. |

**Limit.** Genesis does not name sites. The rule assumes that consecutive indexes go to the sites in turn, in the same order on all shards. Other layouts can still lose both relayers of a part, as can a withholding validator
beside a lost one. During a rolling upgrade, releases may disagree about a backup, which leaves that part to its primary and to pulls.

**Tests.** `loss_of_a_site_leaves_no_segment_without_a_relayer` in `crates/simulator/tests/overload`, and `relayers_of_a_part_are_in_different_ones_of_four_or_five_sites`.
