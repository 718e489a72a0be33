# The check of funds for premiums used holdings that a gap had changed

**Found** by the tester of the finance fixes. `refund-event` paid a premium with the face prices of another cancelled event, whose deliveries were in a gap.
If that event's refunds were in the gap, it demanded funds for them again.

**Cause.** Only the refunded event was checked for gaps.

**Fix.** The unpaid tickets of another cancelled event without a complete history are [read from the ledger](gap-withheld-funded-premiums.md).

**Cost.** A scan of all accounts for each such event.

**Open.** An event whose tickets have entries only in a gap is not counted, since no read of the ledger lists an issuer's events.
The alternative is to pay no premium from any index with a gap, which is permanent.

**Tests.** `premium_leaves_the_face_prices_of_skipped_sales` and `premium_needs_no_funds_for_skipped_refunds`.
`premium_leaves_the_face_prices_of_an_event_with_only_skipped_sales` is expected to fail.
