# The guide's programs failed when shards' clocks differed

**Found by** the tester of clients. With clock offsets of 0, −3 and +2 s, 4 of 12 runs failed.

**Cause.** Two assertions assumed more than the indexer promises: that an event's feed starts with its issuance, and that a time of one shard bounds earlier entries of another.

**Fix.** They look for the issuance anywhere in the page, and end the statement an hour later. All 24 runs then passed.

**Test.** `test_guide_runs_while_its_buckets_move` runs both programs, but without clock offsets.
