# Waiting calls took all connections of a gateway

- **Found by:** the tester of clients and connectors, first with reads and then with long polls.
- **Symptom:** with 300 reads/s for a stopped shard, or with as many long polls as connections, payments and `/health` got no answer.
- **Cause:** a new connection could replace only an idle one, and nothing bounded the calls in progress.
- **Fix:** `call_slots.rs` bounds them at seven eighths of the connections. A new call evicts the oldest one of the largest caller of the most
  numerous kind (write, read or long poll). Refusing the new call instead would let the waiting ones lock out reads of healthy shards.
- **Cost:** at most 7,168 calls are in progress instead of 8,192. An evicted call gets `overloaded` or loses its stream, and must be resent.
- **Tests:** in `crates/gateway/tests/gateway/waiting_calls.rs`, `reads_of_a_stopped_shard_leave_connections_for_other_calls`,
  `streamed_writes_to_a_stopped_shard_leave_connections_for_other_calls` and `long_polls_on_all_connections_end_one_as_overloaded`.
