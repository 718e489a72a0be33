# The planner evened out a sale with the buckets of bots

**Found by** a model that traced the plans of `workloads/bots.toml`. The planner moved 60 to 420 buckets where 6 suffice.

**Cause.** 2,000 bots make a third of every shard's buckets hot, by a limit that only looks at the ordinary ones. Plans then used 40 to 120 of them to even out the seller's 8 buckets, which were mostly
too small to count as large beside a mean load that the bots inflate. A shard that reported the bots 1 s before the others also looked like the target of a sale.

**Fix.** Once more than 320 buckets of the network are hot, those up to 3 times the median of the hottest 320 are common. They count as ordinary in the estimate of a step, and leave a shard only to
remove a surplus of them that has lasted 2 s. That surplus is how the tail of a seller with many buckets still moves. With fewer hot buckets, nothing changes.

In the planner's model, with 4 shards and four orders of their reports:

| Load | Moves before | Moves after | Peak over mean before | After |
|---|---|---|---|---|
| Bots alone | 160 to 178 | 0 | 1.09 to 1.10 | 1.02 to 1.06 |
| Bots and 8 buckets | 109 to 242 | 5 to 8 | 1.02 to 1.26 | 1.01 to 1.13 |
| Bots and 128 buckets with a Zipf distribution | 155 to 342 | 49 to 81 | 1.00 to 1.31 | 1.01 to 1.07 |
| Those 128 buckets alone | 82 to 84 | 82 to 84 | 1.08 to 1.11 | 1.08 to 1.11 |

**Not built.** A quantile of the other shards' buckets as the only limit would never move a seller whose buckets cost as much as a bot's. It also misses the shard that reports the bots first.

**Cost.** A sale on more than 320 buckets, or one whose buckets are no hotter than those of bots, is planned 2 s later. Bots on fewer than 320 buckets still count as a sale's.

**Test.** The three tests of `bots` in the planner's model failed without the fix.
