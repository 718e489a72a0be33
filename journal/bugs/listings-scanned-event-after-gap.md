# After a gap, each page of listings read all entries of its event

**Found** by the tester of the finance fixes. With 50,000 sales and 50 polling clients, unrelated queries took 4.5 s, and `/ready` failed.

**Cause.** If an issue was not known to [follow the gaps](gap-changed-holdings-and-balances.md), each page searched the event's history for seats that had reached a gap's shard.

**Fix.** The gateway refuses such an event without that search. Only `refund-event` still runs it.

**Cost.** The holdings and listings of an event from before a gap are `unavailable` even if none of its tickets was on the gap's shard.

**Test.** `count_of_tracked_seats_reads_no_sale_of_the_event`.

Superseded in part by [an index without gaps](../decisions/index-without-gaps.md).
