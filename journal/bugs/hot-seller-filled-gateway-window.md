# Beside a hot seller, a gateway refused returning fans of other sellers

**Found by** the tester of clients, and by the fixer of the gateway from a lead. For 16 s, 2,500 accounts per second sent two requests each to a seller on a saturated shard.

**Symptom.** Of 60 returning fans' seat holds for another seller on that shard, 51 to 60 got `overloaded`, and so did 40 of 60 orders. First requests were unaffected.

**Cause.** All sellers of a pair of shards shared one window. The hot seller's requests kept their slots while validators refused them, and filled the queue.

**Fix.** Other sellers avoid a window in which one seller has 64 requests. Turns by seller in the queue would not suffice, since a turn needs a free slot. None was refused afterwards, in 13 runs.

**Cost.** Bots that name several sellers get up to four windows instead of one.
Transfers to the saturated shard had medians of 9.8, 7.2 and 7.6 s, against 8.0, 5.2 and 7.8 s in simultaneous runs without the fix.
With validators from the test build, medians were 9 to 27 s, and two of eight runs had timeouts after 30 s. Those validators were as slow behind the old gateway: 10 and 12 s, against 12 and 9 s.

**Tests.** `queues_of_hot_sellers_delay_no_order_or_hold_for_another_seller` and `orders_for_many_sellers_use_at_most_four_windows`.

**Limit.** With four or more hot sellers on a pair of shards, all other sellers share the fourth one's window, and the symptom returns.
A window for every hot seller would let a bot gain slots without bound by naming sellers. No other design was tried.

Superseded by [one window with a reserve](../decisions/gateway-flow-control.md).
