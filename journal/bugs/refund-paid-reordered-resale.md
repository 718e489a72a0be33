# `refund-event` paid an earlier resale price after a gap

**Found** by the tester of the payout and refund fixes. An index had skipped only blocks from before an event. The command paid 900 for a ticket whose last resale was at 200, and exited with 0.

**Cause.** A hop whose id was older than a gap's end plus `max_id_lead_ms` waited for nothing, even if its emitting entry was about to be indexed. So table `tickets` applied two resales in the wrong order.

**Fix.** Every hop waits for its emitting entry. It counts as skipped only once no shard can provide that entry without it. If several shards wait for each other, the indexer passes over
the hops whose emitting entries it has fetched, and releases the oldest. [Large clock skew](skipped-hop-released-out-of-order.md) can still mislead that choice, and older indexers have written wrong orders. So `refund-event` also refuses
an index with a gap in which a ticket of the event arrives before it leaves.

**Cost.** A block with a skipped hop waits up to 2 s, and for every shard to answer. The indexer keeps up to 262,144 hops that may have ended in a gap.

**Tests.** `indexed_hops_stay_in_order_right_after_a_gap` and `history_with_a_delivery_before_its_sale_is_incomplete`.

Superseded in part by [an index without gaps](../decisions/index-without-gaps.md).
