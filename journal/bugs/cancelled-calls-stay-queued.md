# Cancelled calls stayed in a client's send queue

- **Found by:** the tester of gateways and SDKs under overload.
- **Symptom:** after an overload, a queued call waited behind calls that had been cancelled. A gateway cancels late requests whose callers have left.
- **Cause:** `Submissions::cancel` left the call in its `SendQueue`. Its release cost credit that no answer repaid, so the queue advanced only by
  probes, whose interval grew as in an outage. A call that an earlier attempt saved while it was queued stayed there too.
- **Fix:** both leave the queue.
- **Cost:** none known.
- **Not shown:** that this was the cause of the [slowest requests of 8 to 11 s](../decisions/gateway-fairness.md#the-slowest-requests) beside thousands of bots.
- **Test:** `cancelled_calls_do_not_delay_the_rest_of_the_backlog` in `crates/client/tests/client/overload.rs`.
