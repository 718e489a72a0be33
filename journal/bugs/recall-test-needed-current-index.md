# The test of a recall that is not indexed failed now and then

**Found by** a CI run, in which the issuer had paid for no recall.

**Cause.** The test stopped the indexer, and relied on `refund-event` to send the first recall. That command [sends none](concurrent-refunds-repeated-recalls.md) if the issuer's shard has a newer block than the index, such as one for an acknowledgement.

**Fix.** `ticket recall` sends it. Both runs of `refund-event` must then send no other, with the same assertions.

**Cost.** None; the product is unchanged.

**Test.** `refund_does_not_repeat_a_recall_that_is_not_indexed`
