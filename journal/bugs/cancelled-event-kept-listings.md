# A cancelled event kept its listings

**Found** by an earlier tester, as a lead. `/listings` kept every offer after `CancelEvent` had settled, although each purchase was rejected with `event_cancelled`.

**Cause.** Listings were the rows of table `tickets` in the state `listed`. A cancellation names no ticket, and the ledger keeps that state too.

**Fix.** Both hops of a cancellation get a posting of their own, and an event with one has no listings. That also hides an offer that a shard accepted before it
heard of the cancellation. The scan that [corrects an older database](old-index-kept-self-purchase.md) adds the postings of its cancellations.

**Cost.** One more statement per page of listings. After an upgrade, listings are `unavailable` like holdings, until the upgraded indexer has ended that scan.

**Test.** `cancelled_event_has_no_listings_also_in_the_database_of_an_older_indexer`.
