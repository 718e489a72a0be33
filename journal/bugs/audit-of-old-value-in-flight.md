# The audit failed on old value in flight, and on refunds of 0

- **Found in** the limits that the journal had recorded.
- **Symptom.** `mojave audit` said NOT BALANCED while a channel had been stalled for longer than blocks are kept, or while a refund of 0 was on its last hop.
- **Cause.** It needed the first entry of each request in flight, and the entry of a claim for 0 does not show whether the ticket returns.
- **Fix.** A receipt that arrives states its own value. What a stalled channel has held since before the oldest block is reported as one sum. The audit also compares each block's entries with its change in held money.
- **Cost.** That sum is [not itemized](../decisions/audit-cut.md).
- **Tests.** `test_audit_balances_while_a_channel_is_stalled_for_longer_than_blocks_are_kept`, `refund_of_zero_balances_before_and_after_its_last_hop`, `ledger_with_wrong_totals_fails`.
