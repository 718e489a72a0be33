# A stopped shard without the issuer or a holder blocked `refund-event`

**Found** by the tester of the finance fixes, in 6 of 37 pauses under cross-shard payments. The command refunded no face price until that shard returned.

**Cause.** The issuer's shard had applied a receipt from a block that the indexer had not fetched. So the index could not reach the issuer's newest block.
The command needed that block, since only the index showed recalls in transit, and repeating one [debits the issuer twice](refund-repeated-recall-in-transit.md).

**Fix.** From protocol 4, `Query::NextEvent` has the number of those recalls. If the index stays behind, the command finds the holders in the ledger, and starts a pass only while that number is 0.

**Cost.** Such a run scans all accounts, and takes one `--timeout` for the index and one for the stopped shard. Under `resale_price` it still needs every shard, since any may have a resale.

**Tests.** `refund_needs_no_shard_without_the_issuer_or_a_holder`, `scan_that_times_out_on_one_shard_refunds_the_holders_on_the_other` and `ledger_does_not_replace_the_index_while_a_recall_is_in_transit`.

Superseded in part by [an index without gaps](../decisions/index-without-gaps.md).
