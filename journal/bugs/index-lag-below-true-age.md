# `lag_ms` was 0 while the index lacked a block

**Found** by the tester of the indexer, payouts and commands, who stopped the indexer, settled a transfer and polled `/v1/index`.

**Cause.** An index at the height of the newest sample counted as current, although that sample was up to 2 s old. The bound also counted from a read's end instead of its start, and trusted a ledger time that was ahead of the gateway's clock.

**Fix.** The bound includes the time since the start of the last read that showed no newer block, and uses only that if ledger time was seen ahead. It is 0 only after a new quorum read, which `/v1/index` makes, and other routes only before they would refuse.

**Cost.** `/v1/index` reads the height of each shard that seems current, and waits up to 2 s for that. `index_lag_seconds` is up to 2 s for a current index.

**Test.** `lag_covers_a_block_that_no_sample_has_shown`.
