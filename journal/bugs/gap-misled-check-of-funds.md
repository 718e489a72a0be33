# The check of funds for premiums used holdings that a gap had changed

**Found** by the tester of the finance fixes. `refund-event` paid a premium with the face prices of another cancelled event, whose deliveries were in a gap.
If that event's refunds were in the gap, it demanded funds for them again.

**Cause.** Only the refunded event was checked for gaps. The other events came from the index, which lacks one whose tickets have entries only in a gap.

**Fix.** After a gap, `Query::NextEvent` lists the issuer's events. The unpaid tickets of a cancelled one without a complete history are [read from the ledger](gap-withheld-funded-premiums.md).
An older validator cannot decode that query, so before protocol 4 an index with a gap pays no premium.

**Cost.** One more read for each event of the issuer, and a scan of all accounts for each such cancelled event. Before protocol 4, premiums need an index without gaps.

**Tests.** `premium_leaves_the_face_prices_of_skipped_sales`, `premium_needs_no_funds_for_skipped_refunds`,
`premium_leaves_the_face_prices_of_an_event_with_only_skipped_sales`, `premium_after_a_gap_is_withheld_until_protocol_4` and `next_event_skips_other_rows_and_counts_recalls_in_transit`.

Superseded in part by [an index without gaps](../decisions/index-without-gaps.md).
