# The audit failed when the clocks of two shards differed

- **Found by** the tester of the indexer, payouts and commands.
- **Symptom.** `mojave audit` said NOT BALANCED on an idle, correct ledger whose one committee was 3 s behind.
- **Cause.** It assumed that ledger times differ by at most 1 s, and so took a transfer whose credit was in a deleted block for one in flight.
- **Fix.** Value in flight is itemized from the receipts that arrive after the [cut](../decisions/audit-cut.md), which needs no clock.
- **Cost.** The audit waits for those receipts, and 3 s longer if a channel is stalled.
- **Tests.** `test_audit_balances_during_a_sale_with_fees_royalties_moves_and_clock_skew`, `transfer_that_arrived_in_a_deleted_block_is_not_in_flight_whatever_the_clocks`.
