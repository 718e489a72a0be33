# A past balance was refused while the index was within its allowed lag

**Found** by a model-run test of sales and connectors, as a lead.

**Cause.** The gateway waited only 2 s for the index to reach the account's shard, although `--max-index-lag-s` allows 10 s.

**Fix.** It waits 2 s plus that limit. So does a statement while another shard is behind.

**Cost.** Just after an indexer has stopped, such a call fails after 12 s instead of 2 s.

**Limit.** The read of the account's shard still has 2 s.

**Test.** `past_balance_waits_for_an_index_within_the_allowed_lag`.
