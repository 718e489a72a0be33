# A gateway that started without shard 0 had one window for all shards

- **Found by:** the tester of gateways and SDKs under overload.
- **Symptom:** requests for healthy shards queued behind those for shard 0.
- **Cause:** the gateway learned the owners of buckets only from shard 0, and until then took shard 0 for the owner of all.
- **Fix:** it starts with the owners of genesis, reads them once from every shard, and keeps the highest epoch.
- **Cost:** one read per shard at the start.
- **Test:** `gateway_that_starts_without_shard_0_has_a_window_per_route` in `crates/gateway/tests/gateway/waiting_calls.rs`.
