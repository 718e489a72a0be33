# A hot seller's seat holds blocked the channel to its shard

**Found by** a model-run test of sales.

**Symptom.** Beside 5,000 holds/s for a seller on a saturated shard, 45 to 60 of 60 transfers to another account of that shard timed out after 30 s, and as many orders.

**Cause.** The hot-seller rule counted only round trips. `HoldSeats` and `ReleaseSeats` are one-way, so their receipts filled the channel.

**Fix.** The throttle counts them per seller's shard until they are acknowledged, and applies the same rule. They still free their slot at their commit: their
acknowledgement may need a pull, and that wait would shrink the window of orders. The gateway gives them a window of their own, since a refused hold keeps its slot.
The client needs no change, because `channel_backlog` starts no queue.

All 120 requests then settled in each run, with medians of 8.5 to 13.2 s on a heavily loaded machine, so two of four runs missed the tester's bound of 10 s.
About 6,000 holds pass before the first refusal. Beside a crowd of purchases, they were 13 to 16 s there, and 13 s before the fix.

**Cost.** Without reverse traffic, a burst of holds can be refused until the next pull. At 5,000 holds/s on such a channel, all 80,000 settled.
Holds for a stopped shard are refused from four windows on, as orders are.

**Other operations.** The other one-way requests that many accounts can send to one are transfers of money and tickets. They stay outside the rule, which promises that transfers continue.
Beside 5,000 transfers/s to one account, all 120 requests settled, with a median of 2.7 s.

**Tests.** `late_shard_refuses_only_the_holds_of_its_hot_seller_until_it_catches_up` and `queued_seat_holds_delay_neither_transfers_nor_orders`.
Three more in the simulator's `bots.rs` check that holds are admitted within one shard and without reverse traffic.
