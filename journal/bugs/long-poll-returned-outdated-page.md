# A long poll returned an outdated empty page while the database hung

**Found by** the tester of the gateway's fixes.

**Symptom.** With PostgreSQL paused, 64 of 100 waiting calls got an empty page up to 28 s after their payment had settled, instead of `unavailable`.

**Cause.** Hung queries held the [slots of waiting calls](long-polls-blocked-history.md), and a call without a slot returned its last page at the deadline.

**Fix.** When a query is `unavailable`, all waiting calls repeat theirs without a slot. Those without a first result fail at once; the tester of this fix showed that they had waited up to 30 s.
A lagging index does not count, because it then failed calls that had entries. No test in the project shows that.

**Cost.** One transient failure can end many waiting calls as `unavailable`.

**Tests.** `only_an_outage_ends_the_wait_for_a_first_slot` and `polls_without_a_slot_report_a_database_that_hangs`
