# A cart was not timed out while its buyer's former shard was down

**Found by** reading, by a model.

**Symptom.** A buyer's bucket moved while a leg waited for a stopped shard, and the former owner then stopped too. The buyer's money and the offered seats stayed locked.

**Cause.** A timeout stayed on the shard that had executed the request, and was sent to the buyer once due.

**Fix.** From protocol 6, the source sends the bucket's timeouts before its handoff, each with its remaining time, since the timers of two shards differ.
A row in the bucket would move by itself, but the destination would have to scan the bucket for such rows at each activation.

**Cost.** One pass over a shard's timeouts per epoch in which it loses a bucket. The time in transit is added to the 20 s.

**Test.** `cart_of_a_moved_buyer_times_out_while_the_former_shard_is_down`, which shows both protocols.
