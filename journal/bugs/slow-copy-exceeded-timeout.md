# An indexer with a backlog exited again and again on a slow link

**Found** by the tester of assumptions about libraries and services, with a link of 200 kB/s to PostgreSQL.

**Cause.** `statement_timeout` covered one `COPY` of up to 100,000 entries. Backfills and the rewrite of `tickets` had statements as large.

**Fix.** Bulk statements start with 64 rows, and each next one is sized to take about 3 s. The commit is still one transaction.

**Cost.** A commit of 100,000 entries takes five `COPY` statements for them instead of one.

**Test.** `test_commit_may_take_longer_than_the_timeout`.
