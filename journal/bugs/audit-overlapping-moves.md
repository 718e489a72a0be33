# The audit found no cut while moves overlapped

- **Found by** the test of the audit during a sale, once it stopped waiting for each move. The audit exited with "found no consistent cut".
- **Cause.** It discarded every cut with a bucket between its owners, and every cut in which a shard had yet to start the control state's epoch. Overlapping moves leave no other.
- **Fix.** The audit waits for that epoch, and counts the buckets that arrive after the cut as `moving`. A handoff has no entry, so its value is the change in a block's totals that the entries do not explain.
  A first attempt took that change for one bucket's value, but a block can both activate and hand off buckets. The sum is now over groups of blocks that have both ends of their moves.
- **Tests.** `test_audit_balances_during_a_sale_with_fees_royalties_moves_and_clock_skew`, `overlapping_handoffs_balance_only_if_each_value_arrives_whole`.
