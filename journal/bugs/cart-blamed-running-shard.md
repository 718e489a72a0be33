# A cart blamed a running shard

**Found by** a tester of the marketplace, a model.

**Symptom.** While the shard of a cart's second leg was down, the gateway made each cart wait, named the first leg's shard, and refused 6 of 10 purchases on that healthy route.

**Cause.** A request's route ended at its first leg, so late carts marked that route as stalled.

**Fix.** A cart's route ends at a leg whose shard is known to be stopped, if it has one.

The Rust client also queued a cart by its first leg, so purchases from that seller waited behind the refused carts. A cart's queue now depends on the shards of all its legs.

That first gave each set of shards a queue, as a tester of the fixes, a model, noticed. Each queue probes with at least two calls, so 4,095 refused carts over 12 shards were all released at once.
The sets now share seven queues per first leg, apart from the requests with one destination. A healthy cart can therefore wait behind refused ones, if their further legs differ and the network has over three shards.

**Open.** Carts that were sent before the gateway noticed the outage still count for their first leg, until they time out.

**Tests.** `cart_hides_stopped_shard_from_gateway` in `tests/bugs`, `refused_carts_are_paced_although_each_has_another_set_of_shards` and `carts_that_are_refused_for_a_later_leg_delay_no_purchase_from_their_first_seller`
