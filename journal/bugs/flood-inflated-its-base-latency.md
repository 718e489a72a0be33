# The start of a flood inflated the base latency of its lane

**Found by** the simulator's test `fans_are_served_beside_orders_of_bots`. It had been at its limit of 1,000 ms, and failed with 1,240 ms after other changes of timing.

**Cause.** A lane without a base latency should start with its smallest window. That held only once the flood was detected, which takes about 170 requests, and until then the initial window applied.
Orders to another shard need over a second for their first base, so it included that burst: 490 ms, where an order took about 390.

**Fix.** Such a lane has its smallest window until it has a base. The fans' p99 is 920 ms, and the shards execute 25,000 entries instead of 49,000.

**What failed.** The same rule for all lanes raised the p99 beside transfers of bots from 940 to 1,050 ms. We did not find out why.

**Cost.** A bulk buyer beside occasional users has an eighth of the slots for its first two or three round trips to a shard.

**Test.** `fans_are_served_beside_orders_of_bots`, unchanged.
