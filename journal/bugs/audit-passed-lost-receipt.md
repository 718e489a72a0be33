# The audit passed a ledger with a lost receipt

- **Found by** a model's review, and reproduced on scripted chains.
- **Symptom.** A transfer whose credit never executed was "Balanced": as `sent_before_window` if its block was deleted and any channel had a backlog, and as a request in flight otherwise.
  The first fix failed every audit with value that no block explains, so a healthy ledger with a long stall exited with 1.
- **Cause.** A busy channel always has a backlog, and no query returned a channel's contents.
- **Fix.** From protocol 4, `Query::SegmentValue` returns the value in up to 16 stored segments. What has not arrived must equal the parked value plus that of the segments that were queued at the cut and are still unexecuted.
  A former owner can forward a receipt into a later segment, so only a difference at the third cut is reported. Cumulative totals per channel would need no stored segment, but would change the replicated state.
- **Cost.** One more read per shard, and one per 16 stalled segments. A stall adds 3 s, and a loss takes three cuts.
- **Where the comparison does not hold.** Forwarding and parking have no entry, so a difference proves no loss if epochs differ or change, or the parked value changes. An exact match still proves that nothing is lost.
  The comparison also needs the counts at the cut, which validators keep for about 5 s. Before protocol 4 they report only the sum of their backlogs, which is the same for a small stall and for a loss on a busy shard.
  The audit used to pass in these cases, and printed the value as `Unverified`. It now takes new cuts until its timeout, and ends with `AuditError::Inconclusive`.
- **Cost of that.** Before protocol 4, a healthy ledger whose stalled channel holds value gets no verdict, and the command exits with 1 after its timeout. The release of protocol 3 passed it, as it passed a lost receipt.
- **Tests.** `lost_receipt_fails_the_audit_while_a_channel_is_stalled`, `receipt_on_a_stalled_channel_is_verified_with_or_without_its_block`, `segment_value_is_readable_until_the_acknowledgement`,
  `test_audit_balances_while_a_channel_is_stalled_for_longer_than_blocks_are_kept`, `lost_receipt_fails_the_audit_while_an_epoch_marker_is_stalled`, `value_behind_a_stalled_epoch_marker_is_verified`,
  `value_that_does_not_arrive_is_inconclusive_before_protocol_4` and `audit_takes_new_cuts_until_unverified_value_arrives`.
