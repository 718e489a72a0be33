# `refund-event` repeated recalls that were in transit

**Found** by the tester of clients and connectors. With a holder's shard paused, one run for an event that owed 1,100 took 2,100. The issuer could not refund another
event until the shard returned, and with it the excess.

**Cause.** A recall carries its money to the holder. After a timeout, the next pass or run signed a new one for the same ticket.

**Fix.** A run resends a recall that timed out, and skips the tickets for which the index has a recall without its last hop. It first waits for the index to reach the issuer's shard.

**Cost.** Each run reads the event's entries. With a stopped indexer it [can fail](concurrent-refunds-repeated-recalls.md) after `--timeout`.

**Test.** `repeated_refund_takes_the_money_of_a_recall_in_transit_once`.
