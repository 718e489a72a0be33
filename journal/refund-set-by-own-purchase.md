# A purchase from oneself set the refund

**Found** as a lead by the tester of the ledger's rules. A holder who bought its own ticket for 9,000 made that the price that `refund-event` pays under `resale_price`.

**Cause.** The index took every order on a seller other than the issuer for a resale.

**Fix.** An order whose buyer is its seller keeps the resale price. Two accounts can still agree on a price, which only `resale_cap` limits.

**Cost.** None. An existing index keeps the prices that it has stored until it is rebuilt.

**Test.** `purchase_from_oneself_keeps_the_resale_price`.
