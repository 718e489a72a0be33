# The audit passed a ledger with created money

- **Found by** the tester of the audit's fixes.
- **Symptom.** After a shard's rollback, the accounts held 1,000 more than the supply. While transfers of 1,000 were in flight, 20 of 20 audits printed `Balanced.` under protocol 4, and 15 of 20 under protocol 3.
- **Cause.** Created money lowers `in_flight`. The audit stopped as soon as the first arrivals added up to that sum, and never saw the later ones.
- **Fix.** From protocol 4, it waits until the channels have delivered what they hold. Value in a segment from inside the cut that stays unexecuted is then `missing`.
  Before protocol 4, it reads on until nothing has arrived for 3 s, and a request that its blocks show as outstanding beside a backlog is `unverified`. Receipts that stay parked need a new cut.
- **Cost.** Before protocol 4, every audit takes at least 3 s. From protocol 4, it waits for one delivery per shard, and for 3 s if a channel is stalled or a receipt is parked.
  With continuous moves at round trips of 60 to 120 ms, on a loaded machine, audits took 8 to 42 s instead of 4 to 8 s.
- **Open.** Before protocol 4, an excess still passes if a stalled channel holds exactly that value, unless the blocks that were read start at genesis or a minute before its requests.
  Those validators report only the sum of their backlogs, which a busy shard has too. To count every unmatched request would fail healthy ledgers, since its receipt can precede the blocks that were read.
  By reading, protocol 4 may also pass an excess that equals a bucket awaiting its activation, or value that was forwarded during a stall. Neither was reproduced.
- **Tests.** `created_money_fails_the_audit_although_the_first_arrivals_add_up`, `created_money_fails_the_audit_although_a_stalled_channel_holds_the_same_amount` and `created_money_fails_the_audit_although_the_same_amount_is_parked`.
  `created_money_fails_the_audit_beside_an_old_stall_of_the_same_amount_before_protocol_4` is expected to fail.

Superseded by [the audit from segments](../decisions/audit-from-segments.md).
