# The available balance mixed two heights

**Found** by the tester of payouts. While the payer's escrow changed, half of the funded batches were refused, and half of the unfunded ones were paid in part.

**Cause.** The command read the balance, and then subtracted the reserves of a later block. `refund-event` did the same.

**Fix.** `read_funds` starts its reads together, and accepts only answers of one block.

**Cost.** Each query is sent twice, in one round trip instead of two.

**Test.** `payout_check_has_the_exact_available_balance_while_the_escrow_changes`.
