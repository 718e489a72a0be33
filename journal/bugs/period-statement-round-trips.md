# A period statement took 62 round trips per page

**Found** by the tester of the indexer, the SDKs and the audit. With PostgreSQL 90 ms away, every such page was `unavailable`.

**Cause.** Each page bisected both ends of the period, with two round trips per step.

**Fix.** A page reads its entries first, which decide both ends on all pages but the first and the last. A search takes the last posting of each of the account's pages
as samples, and has the database compare 128 of them per step.

**Cost.** A search transfers 25 bytes per 158 entries of the account.

**Test.** `test_period_takes_few_statements_also_before_the_backfill` and `periods_of_a_large_account_are_exact_before_and_after_the_backfill`.
