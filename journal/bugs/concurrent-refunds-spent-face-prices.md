# Concurrent runs of `refund-event` paid premiums from other holders' face prices

**Found** by the tester of clients and connectors. An issuer had the face prices of two cancelled events, and the premiums of one. After two concurrent runs, 12 of 40 tickets had got nothing.

**Cause.** Each run checked the balance once, and counted only its own premiums.

**Fix.** A run also counts the outstanding premiums of the cancelled events with lower numbers, without any `--max-refund`. So of any concurrent runs, the highest that pays has counted all.
Counting those of all events would let inflated resales in two events block each other.

**Cost.** An issuer that cannot pay all premiums must refund its events in ascending order. As before, the check does not cover what the issuer spends or cancels after it.

**Test.** `concurrent_refunds_of_two_events_leave_all_face_prices`.
