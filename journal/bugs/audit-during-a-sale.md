# The audit found no cut during a sale with a fee

- **Found by** the tester of the indexer, payouts and commands.
- **Symptom.** `mojave audit` failed at 500 purchases per second with a fee of 3%.
- **Cause.** Fees and royalties counted as hops before the delivery, although an order emits them together. A delivery that overtook a fee made the cut look inconsistent, and each such cut was discarded.
- **Fix.** All three follow the order. An inconsistent cut is raised instead of discarded, and a cut that a new epoch overtakes ends with the old epoch.
- **Cost.** None measured.
- **Tests.** `test_audit_balances_during_a_sale_with_fees_royalties_moves_and_clock_skew`, `every_cut_of_a_resale_with_a_fee_and_a_royalty_balances`.
