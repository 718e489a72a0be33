# Parked payments held a gateway's window

- **Found by:** the tester of moves and the planner.
- **Symptom:** a move switched while its source was down, so payments to its bucket were parked. With 800 of them per second through one gateway, about
  a quarter of busy accounts' other payments between the same two shards timed out after 10 s.
- **Cause:** a window belonged to a pair of owners, but a hop on that bucket also needs the move's source. Parked payments were late, so the window shrank to 64 slots.
  The other payments counted as progress, so the route did not look [stalled](gateway-window-held-by-stalled-route.md).
- **Fix:** each end of a route also names the source of a switched move, from the control view. Requests from and to such a bucket thus have their own
  windows, route slots and shares of connections, and their route is stalled while the source has no quorum.
- **Cost:** around each switch, a bucket's requests may get a new window of the initial size. The gateway learns of the move from shard 0.
- **Test:** `requests_that_wait_for_a_handoff_leave_the_window_to_other_buckets` in `crates/gateway/tests/gateway/waiting_calls.rs`.
