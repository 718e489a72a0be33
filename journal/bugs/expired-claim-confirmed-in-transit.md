# A claim whose record had expired was confirmed while it was in transit

**Found by** a tester of the clients, a model.

**Symptom.** A duplicate got `duplicate_reference`, and its first request then returned. In one case, that was a cart sent 5 s before its id expired, with a later leg on a stopped shard. In the other, the sender had moved, and its former shard had stopped with the credit queued.

**Cause.** Without a record, [the check](claim-in-transit-reported-as-paid.md) waits until the channels have drained. It drained only those between the present shards of the sender and of the first leg.

**Fix.** It drains those of every leg, and of all live shards once any bucket has moved.

**Cost.** After a move, a duplicate of a request that is older than the record retention has no result while any shard is down.

**Test.** `expired_cart_claim_confirmed_in_transit` in `tests/bugs`. The second case takes over 3 minutes, and was checked with the tester's script.
