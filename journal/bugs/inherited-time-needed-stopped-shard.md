# An account that had left a shard that was ahead could not pay through a new gateway while that shard was down

**Found by** the tester of the clients' record.

**Symptom.** `/v1/network` had no `ledger_leads`, so each new SDK request of the account got `outcome_unknown`, although its present shard was healthy.

**Cause.** An SDK dates an id ahead only by a certificate, and only the stopped shard served one with that time. The gateway also read inherited times only if it already knew a lead.

**Fix.** From protocol 4 each shard keeps, in its replicated state, the certificate with the highest ledger time among the bundles that were over `max_id_lead_ms` ahead of it.
The bundle of a handoff is among them. The answer with the inherited times includes that certificate, and a gateway reads it from every shard.

**Cost.** One more read per gateway, shard and second.

**After a restore.** From protocol 6, a restore by execution keeps that row, which is the same on all hosts, unless it discards the certificate's block. The test is `restore_by_execution_keeps_the_certificate_of_an_inherited_time_unless_it_discards_that_block`.

**Open before protocol 6.** A restore drops the certificate, and a shard has none from before the activation. It gets one with the next bundle of the shard that is ahead, so the symptom remains while that shard has been down since then.
The state of protocol 3 cannot change. A restore could copy the certificate of that shard's last block into the row, but a block has several valid sets of signatures, and a snapshot and a segment may hold different ones.
Hosts with one restore id could then have [different states](restore-sources-diverge.md), which stops the shard. So the certificate would have to be part of `restores` in `genesis.json`. Neither was implemented.
`inherited_time_has_a_certificate_while_the_former_owner_is_down_since_a_restore` is expected to fail.

**Tests.** `account_that_leaves_a_shard_that_is_two_days_ahead_can_send_a_request`, `inherited_time_is_a_lead_without_an_answer_of_the_shard_that_was_ahead`
and `inherited_time_is_reported_while_the_shard_that_was_ahead_is_down`.
