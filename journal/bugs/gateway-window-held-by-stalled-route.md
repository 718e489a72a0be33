# Saved requests on a stalled route held a gateway's window

- **Found by:** the tester of gateways and SDKs under overload.
- **Symptom:** orders with `wait_for: allocated` for a stopped seller's shard kept their slots. With a cut link between two healthy shards,
  payments with `wait_for: saved` timed out.
- **Cause:** under `saved` and `allocated`, the latency limit and the check for an outage ran only after the caller had its answer. So a slot was
  held until `timeout_ms`, and a late result counted as timely. The only known outage was a destination without a quorum.
- **Fix:** every request runs the same steps, beside the wait for its caller's stage. A route is also stalled while saved requests are late and none
  ends (`admission/route_progress.rs`). Lateness alone is not enough, since bots could then pass the window of an overloaded seller.
  The shares of connections had the same mistake, and are now per route.
- **Cost:** the gateway watches up to four abandoned requests per second on each slow route. A late request under `saved` or `allocated`
  needs a route slot, as under `settled`. A bot that uses several routes gets a share of connections for each.
- **Tests:** `orders_that_await_allocation_by_a_stopped_shard_leave_the_window` and `payments_over_a_cut_link_are_saved_beyond_the_size_of_the_window`
  in `crates/gateway/tests/gateway/waiting_calls.rs`, and `single_requests_for_one_route_leave_connections_for_another_route`.
