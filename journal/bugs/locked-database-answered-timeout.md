# With a locked database, reads got `timeout` instead of `unavailable`

**Found** by the tester of clients and connectors: 31 of 48 concurrent reads ended so after 10 s.

**Cause.** The wait for one of 16 connections had no limit.

**Fix.** The timeout of 5 s covers that wait and the whole query.

**Cost.** A query that takes over 5 s in all fails, unless PostgreSQL's `connect_timeout` is higher.

**Test.** `test_reads_that_wait_for_a_connection_are_unavailable_too`.
