# Period statements on an older index made all history `unavailable`

**Found** by the tester of the indexer, the SDKs and the audit. 8 calls for an account with 150,000 entries timed out, and so did another account's statement.

**Cause.** Until the changes of shard were backfilled, a search fetched every newer entry, with a round trip per 158 postings. It went on in its slot after the gateway had given up.

**Fix.** The scan reads up to 512 pages of postings per round trip, and the database compares the times. A query whose caller has gone ends after its current statement.

**Cost.** Until the backfill ends, the database's work still grows with the account's newer entries. Only that is exact after a move has set the time back.

**Test.** `test_period_takes_few_statements_also_before_the_backfill` and `test_abandoned_query_sends_no_further_statement`.
