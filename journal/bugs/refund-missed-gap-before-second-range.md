# `refund-event` accepted a gap before a second range of seats

**Found** by the tester of the ledger fixes. The index had skipped a resale at 900, and the promoter had issued more seats since. The holder got 100, with exit code 0.

**Cause.** The command took the event's first indexed `IssueTickets` for its creation.

**Fix.** The issues that the index has after its last gap must add up to the seats that the ledger has for the event.

**Cost.** None.

**Test.** `index_with_a_gap_refunds_only_later_events`.

Superseded in part by [an index without gaps](../decisions/index-without-gaps.md).
