# A gateway did not start while its index database was down

**Found** by the tester of clients and connectors. A restart during an outage of PostgreSQL stopped that gateway's payments.

**Cause.** Any error of the first query was fatal.

**Fix.** Only a database of another network or of a newer format is fatal. Otherwise the gateway logs a warning, and serves history once the database answers.

**Cost.** A wrong path or password no longer stops the start. It shows in the log and in `history_ready`.

**Test.** `test_gateway_starts_without_its_database`.
