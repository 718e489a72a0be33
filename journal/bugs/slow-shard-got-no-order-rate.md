# The automatic order rate never started on a slow shard

**Found by** reading, by a model. It was not reproduced on real processes.

**Symptom.** A shard that executes under 5,000 orders/s got no automatic rate, however many arrived. A rate of 5,000 would not have protected it either.

**Cause.** The rate started from the executed orders, and flow control refuses the rest before execution.

**Fix.** From protocol 6, the issuer's shard adds the orders that its validators report as refused, of which f cannot invent any. If the sum stays above 5,000/s for 2 s without a rate,
the rate starts with a lower bound of three quarters of what was executed meanwhile. The bound grows while nothing is refused, so a passing slowdown does not slow the whole sale.

It never falls. Rejections load a shard too, so refusals can go on under a rate, and a falling bound would then throttle every saturated sale.

**Cost.** Such a sale now rejects its excess as `oversubscribed`, as on a fast shard. Orders that a gateway refuses by itself are not counted.

**Test.** `refused_orders_start_a_rate_that_a_slow_shard_can_execute`
