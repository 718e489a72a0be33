# Parked payments hold a gateway's window (open)

- **Found by:** the tester of moves and the planner.
- **Symptom:** a move switches while its source is down, so payments to its bucket are parked. With 800 of them per second through one gateway, about
  a quarter of busy accounts' other payments between the same two shards time out after 10 s. First requests and other gateways are not affected.
- **Cause:** a window belongs to a pair of shards. Parked payments are late, so it shrinks to 64 slots, and its latency limit doubles.
- **Attempt:** the detection of [stalled routes](gateway-window-held-by-stalled-route.md), written for cut links, does not help, because the other payments count as progress.
  Of 5,000, 3,667 settled without it, and 3,606 and 3,795 with it. Nothing else was tried.
- **Next:** track progress per bucket of the counterparty too. A rarely used bucket of an overloaded shard must not then look stalled.
- **Test:** `payments_to_one_bucket_leave_the_window_to_other_buckets` in `crates/gateway/src/admission/tests.rs` is expected to fail. It shows the shared
  window only, so a fix outside `Admission` needs a test with a committee instead.
