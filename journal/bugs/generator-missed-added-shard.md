# The benchmark's generator refused the proofs of an added shard

**Found by** the tester of limits, a model. With gateways and `add_shard`, `mojave bench` left 82 requests unresolved "after an invalid response".

**Cause.** The generator checked the gateways' certificates against the shards that it knew at its start. Direct clients were not affected.

**Fix.** It adopts the shards that its process knows before it verifies a new certificate.

**Test.** `bench::requests_through_gateways_follow_an_added_shard`
