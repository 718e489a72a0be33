# The limit on ranges had no name, and a resale cap could not change

**Found** by a tester who issued 360 rows as one range each. The 257th got `invalid_argument`, whose text names no limit, and the event stayed incomplete.
After a price rise, the tickets could not be resold even at their face price.

**Cause.** The limit shared its code with all malformed terms. `UpdateSeats` has no field for the cap, and its encoding is released.

**Fix.** From protocol 5, `IssueTickets` and `UpdateSeats` reject too many ranges as `range_limit_exceeded`, whose text has the limit and the remedy. Each issue is a request of its own, so the earlier ones stay.
`SetRows` merges those with equal terms, after which the rest can be issued.

The new operation `SetResaleCap` changes the cap of a span, and splits and merges ranges as `UpdateSeats` does. Moving the cap with the price was rejected: a cap below the price forbids resales
on purpose, and lowering and restoring the price would have raised it.

`refund-event` took any cap of a ticket's range as the issuer's consent to its resale price. A range can now get its cap after a sale, so the price must also be within it.

**Limit.** An event still has at most 256 ranges.

**Tests.** `resale_cap_follows_a_higher_face_price_for_unsold_seats_only`, and the test of invalid issues in `execution/tests/execution/tickets.rs`.
