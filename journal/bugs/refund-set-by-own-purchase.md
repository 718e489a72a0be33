# A purchase from oneself set the refund

**Found** as a lead by the tester of the ledger's rules. A holder who bought its own ticket for 9,000 made that the price that `refund-event` pays under `resale_price`.

**Cause.** The index took every order on a seller other than the issuer for a resale.

**Fix.** An order whose buyer is its seller keeps the resale price. The tester of clients and connectors pointed out that two accounts can do the same, and showed that the premium
left other holders without their face price. So without a `resale_cap`, the command pays over 10 times the face price only with `--max-refund`. It pays premiums only if
the issuer can pay all refunds.

**Cost.** The command reads the holdings once more. An existing index kept its stored prices until [a later fix](old-index-kept-self-purchase.md).

**Test.** `purchase_from_oneself_keeps_the_resale_price_also_in_the_database_of_an_older_indexer` and `refund_that_two_accounts_have_inflated_needs_a_limit_and_funds_for_all`.
