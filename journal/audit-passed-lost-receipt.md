# The audit passed a ledger with a lost receipt

- **Found by** a model's review, and reproduced on scripted chains.
- **Symptom.** A transfer whose credit never executed was "Balanced": as `sent_before_window` if its block was deleted and any channel had a backlog, and as a request in flight otherwise.
- **Cause.** A busy channel always has a backlog, and a listed request needed none.
- **Fix.** Value that no block explains never passes. While a channel is stalled, a healthy ledger and one with an old loss give the same answers, so the verdict is `Inconclusive`.
  From protocol 4 the audit also compares the shards' segment counts. Once every queued segment is executed, with nothing parked or moving, value that has not arrived is `NOT BALANCED`.
- **Cost.** A healthy ledger exits with 1 while a channel holds value from before the oldest block, or from the minute after it. An audit with a stalled channel takes 3 s more.
- **Open.** A lost receipt whose request is in the blocks is still listed as in flight while a channel or a handoff is stalled, and always before protocol 4.
  No query returns a channel's contents, and the counts do not say which segment has a receipt, so the answers equal those of a healthy ledger. A fix needs a new query, or must fail every audit with a stalled channel.
- **Tests.** `lost_receipt_fails_the_audit_although_busy_channels_have_a_backlog`, `receipt_on_a_stalled_channel_balances_only_if_a_block_shows_it` and
  `test_audit_is_inconclusive_once_a_channel_is_stalled_for_longer_than_blocks_are_kept`. `recently_lost_receipt_fails_the_audit_while_a_channel_is_stalled` is expected to fail.
