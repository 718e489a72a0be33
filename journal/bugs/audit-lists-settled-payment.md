# The audit listed a settled payment as in flight

- **Found by** the tester of the indexer, the SDKs and the audit, in 10 of 25 audits while a channel was stalled for longer than blocks were kept.
- **Cause.** Without more blocks to read, it listed any unmatched requests that added up to the value in flight. A payment of the same amount whose credit was in a deleted block did.
- **Fix.** Only requests that were sent a minute after the oldest blocks are listed. The rest is `sent_before_window`, which needs a channel's backlog. That is read before the last
  blocks, so a channel that resumes meanwhile does not fail the audit.
- **Cost.** With a block retention below a minute, stalled requests appear only in that sum.
- **Test.** `settled_transfer_is_not_listed_for_a_stalled_one_of_the_same_amount`.
