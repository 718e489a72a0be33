# An upgraded index kept the price of a purchase from oneself

**Found** by the tester of the ledger fixes. The indexer continued the database of the release with protocol 3, and `refund-event` paid 1,000 instead of 100, and 100 instead of 900.

**Cause.** The rule for `tickets.resale_price` had changed, and nothing recomputed the stored rows.

**Fix.** The indexer scans the entries that an older one has applied, and recomputes each ticket that its holder has bought from the ticket's history. Its position
is a row of `books_progress`, so it resumes after a crash or a downgrade. Holdings are unavailable until it has ended, and `refund-event` waits for that.

**Cost.** One scan of the entries after the upgrade. An upgraded gateway serves no holdings until the indexer is upgraded too.

**Test.** `purchase_from_oneself_keeps_the_resale_price_also_in_the_database_of_an_older_indexer`.
