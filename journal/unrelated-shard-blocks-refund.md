# A stopped shard without the issuer or a holder can block `refund-event`

**Open. Found** by the tester of the finance fixes, in 6 of 37 pauses under cross-shard payments. The command refunds nothing until that shard returns.

**Cause.** The issuer's shard has applied a receipt from a block that the indexer has not fetched. So the index cannot reach the issuer's newest block, which the command waits for.

**Why it is open.** Only the index shows recalls in transit, since no read of the ledger returns their count. Without it, a repeated run
[debits the issuer twice](refund-repeated-recall-in-transit.md).

**Workaround.** Holders can claim the face price, and `mojave ticket recall` needs no index.

**Test.** `refund_needs_no_shard_without_the_issuer_or_a_holder` is expected to fail.
