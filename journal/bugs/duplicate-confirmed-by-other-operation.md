# Another operation's claim confirmed a duplicate

**Found by** a tester of [the fix for claims in transit](claim-in-transit-reported-as-paid.md), a model.

**Symptom.** A duplicate's first request returned, and another operation then claimed the reference and settled. A resend of the duplicate got `duplicate_reference`, which callers take as a success.

**Cause.** The gateway followed whichever request claimed the reference. The ledger stores a hash of the claim's operation, but no query returned it.

**Fix.** The query `ClaimedOperation` returns it, and a claim for another operation counts as none, so the answer is `reference_released`.
Comparing the digest of the claimant's record was rejected: it needs that request's expiry, which nobody knows, and the record does not last as long as the claim.

**Cost.** An older validator drops a query that it cannot decode. Clients first sent it only from protocol 6, but it changes no block, so they now send it unless f+1 validators of the sender's shard
report an older release. Then the bug remains. The first rule for that [was wrong](duplicate-confirmed-with-one-old-validator.md).

**Tests.** `duplicate_confirmed_by_other_operation` and `duplicate_confirmed_under_protocol_5` in `tests/bugs`
