# Writes for a stopped shard filled a gateway's clients

- **Found by:** the tester of clients and connectors.
- **Symptom:** while 70,000 first requests waited for a stopped shard, every read of a healthy shard ended as `overloaded`.
- **Cause:** a first request needs no window, so only the client's `max_in_flight` bounded them, and reads use the same client.
- **Fix:** a request without a slot of a window needs one of 32,768 route slots (`admission/route_slots.rs`). A route may hold as many as are
  free, so k stalled routes leave about 1/(k+1) of them. A first request without a slot uses the window. A late request without one ends as `overloaded`.
- **Cost:** beyond 16,384 first requests in flight on one route, further ones wait for the window, and get `overloaded` if its queue is full.
- **Test:** `first_requests_for_a_stopped_shard_leave_client_capacity_for_reads` in `crates/gateway/tests/gateway/waiting_calls.rs`.
