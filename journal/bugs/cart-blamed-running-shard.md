# A cart blamed a running shard

**Found by** a tester of the marketplace, a model.

**Symptom.** While the shard of a cart's second leg was down, the gateway made each cart wait, named the first leg's shard, and refused 6 of 10 purchases on that healthy route.

**Cause.** A request's route ended at its first leg, so late carts marked that route as stalled.

**Fix.** A cart's route ends at a leg whose shard is known to be stopped, if it has one.

The Rust client also queued a cart by its first leg, so purchases from that seller waited behind the refused carts. A cart's queue now depends on the shards of all its legs.

**Open.** Carts that were sent before the gateway noticed the outage still count for their first leg, until they time out.

**Tests.** `cart_hides_stopped_shard_from_gateway` in `tests/bugs`, and `carts_that_are_refused_for_a_later_leg_delay_no_purchase_from_their_first_seller`
