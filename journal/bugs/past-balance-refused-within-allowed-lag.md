# A past balance was refused while the index was within its allowed lag

**Found** by a model-run test of sales and connectors, as a lead.

**Cause.** The gateway waited only 2 s for the index to reach the account's shard, although `--max-index-lag-s` allows 10 s.

**Fix.** It waits until that shard's lag exceeds the limit. While another shard is behind, a statement waits 2 s plus the limit.
The route also read the account a second time, with a timeout of 2 s that a long round trip exceeds. It now waits for the block of its first read.

**Cost.** Just after an indexer has stopped, such a call fails after 10 s instead of 2 s.

**Tests.** `past_balance_waits_for_an_index_within_the_allowed_lag` and `past_balance_is_served_if_a_read_of_the_account_takes_3_s`.
