# Batches for a stopped shard held all of a gateway's body bytes

- **Found by:** the tester of gateways and SDKs under overload.
- **Symptom:** while 256 MiB of bodies waited for a stopped shard, batches for other shards got `overloaded`.
- **Cause:** a call held its bytes until it ended, and a new call was refused at the limit.
- **Fix:** the bytes use the table that [bounds the calls](gateway-blocked-by-waiting-calls.md), with weights. A new call evicts the oldest ones of the
  caller with the most bytes. Releasing the bytes after parsing would leave the collected results of waiting batches without a bound.
- **Cost:** at the limit, an old call gets `overloaded` or loses its stream, instead of the new one being refused before it is parsed.
- **Test:** `bodies_for_a_stopped_shard_leave_capacity_for_other_batches` in `crates/gateway/tests/gateway/waiting_calls.rs`.
