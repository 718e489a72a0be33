# A cancellation under protocol 1 hid listings that the ledger still sold

**Found** by an earlier tester, as a lead.

**Cause.** Every accepted `CancelEvent` [ended the event's listings](cancelled-event-kept-listings.md). One of protocol 1 stops no resale until it is repeated.

**Fix.** A cancellation that settles in its first hop is of protocol 1, and does not count.

**Cost.** None.

**Test.** `event_that_was_cancelled_under_protocol_1_keeps_its_listings`.
