# A shard retired with the timeout of a cart

**Found by** a [review of protocol 5](../decisions/review-of-protocol-5.md).

**Symptom.** With a retention of 5 s, a drained shard retired before the timeout of a cart that it had started. The leg's answer was delayed, and the buyer's money stayed reserved after the timeout.

**Cause.** A timeout stays on its shard when the buyer moves. Only the volumes kept a drained shard running, and those expire with the retention.

**Fix.** The shard also waits for its timeouts, and for the acknowledgement of what they send.

**Tests.** `drained_shard_sends_the_timeout_of_its_cart_before_it_retires` in `crates/execution/tests/execution/added_shards.rs`.
