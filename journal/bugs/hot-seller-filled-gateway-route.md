# A hot seller's orders took all slots of a gateway's route

**Found by** a model-run test of sales.

**Symptom.** Beside 5,000 orders/s for a seller on a saturated shard, 41 of 60 transfers and 44 of 60 orders for another account of that shard failed.

**Cause.** Each refused order held a route slot while it was retried, and slots were counted only per pair of shards.

**Fix.** The slots of a request's counterparty count twice, so one seller holds at most a third. All 120 requests then settled, with a p50 of 10 and 20 s in two runs on a busy machine.
Through a second gateway it was 11 to 13 s, with and without the fix.

**Cost.** One seller's first requests need the window from 10,923 in progress, instead of 16,384.

**Test.** `first_orders_for_a_hot_seller_leave_slots_for_other_counterparties`
