# A gateway that could not read its database raised no alert

**Found** by the tester of clients and connectors.

**Cause.** A gateway stays ready without history, and `index_lag_seconds` is absent while the database does not answer. No rule matched.

**Fix.** The metric `index_readable`, and the alert `MojaveIndexUnreadable` after 30 s.

**Cost.** None.

**Test.** `test_gateway_without_its_database`, and a case in `packaging/alerts.test.yml`.
