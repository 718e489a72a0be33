# The row of an account's extra gifts had no bound

**Found by** a tester of the rules of protocol 6, a model, before any release had [that row](spammer-used-up-gift-quota.md).

**Symptom.** Payments of 10,000 that alternated with gifts made the row list 584 senders after 15 s, against a limit of 256. In one run of 17 minutes on real processes, it reached 31,000 senders. Its delta in a move then exceeded a batch and blocked the channel, so unrelated payments failed, also after a restart of all validators.
A row with over 256 senders also refused the shares of those that it listed.

**Cause.** The gift that reaches the quota must be accepted, and its sender was stored whatever the row's size. That was meant to happen once a day, but each 10,000 of balance raises the quota by one.

**Fix.** The row is written only if it has at most 256 senders. A gift within the quota is accepted either way.

**Cost.** None. A sender that is not stored has no share either, since the row is full.

**Test.** `senders_that_use_up_a_rising_gift_quota_are_not_stored_beyond_the_limit`
