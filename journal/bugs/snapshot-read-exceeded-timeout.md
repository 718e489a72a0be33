# A snapshot of the balances stopped the indexer on a slow link

**Found by** the tester of the connectors, a model. At 200 kB/s to PostgreSQL, the indexer exited at every start once a snapshot was due.

**Cause.** A step read 200,000 entries in one statement, whose timeout was a fixed 30 s.

**Fix.** A step reads as many entries as take about 3 s, so commits continue between steps. An export of balances reads in such chunks too. For every other statement, the timeout doubles after it expires, and the indexer tries again.

**Cost.** A snapshot starts with four small steps.

**Test.** `snapshot_read_exceeds_statement_timeout` in `tests/bugs`, which now also requires a complete snapshot
