# Payments to a stopped shard timed out in a gateway instead of being saved

- **Found by:** the tester of the operator's tools.
- **Symptom:** of 8,000 transfers to a stopped shard with `wait_for: saved`, 3,670 timed out, far below the backlog limit.
- **Cause:** a saved request kept its slot of the window until it was late. All were late, so the window shrank to 64 slots, and the latency
  limit then doubled up to 32 s.
- **Fix:** while the gateway's samples show no quorum of the destination, a request frees its slot once it is saved, and counts as timely.
  With a quorum it keeps the slot, since a bot could otherwise pass the window with `wait_for: saved`.
- **Cost:** during an outage, one caller can fill the channel's backlog, as it can without a gateway.
- **Limit:** it missed a destination that answers reads but applies no receipts; see [stalled routes](gateway-window-held-by-stalled-route.md).
- **Test:** `payments_to_a_stopped_shard_are_saved_beyond_the_size_of_the_window` in `crates/gateway/tests/gateway/waiting_calls.rs`.
