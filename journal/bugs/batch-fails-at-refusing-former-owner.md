# Much of a batch failed if its sender had left a shard that refuses the credential

**Found by** the tester of the last fixes.

**Symptom.** All 4 validators of the sender's former owner refused the credential. A new gateway failed 150 to 341 of 500 transfers as `unavailable`. If those validators were killed instead, all settled.

**Cause.** [The earlier fix](refusing-former-owner.md) gives a call 2 s to follow a route refresh. But `Submission::reroute` moves a sent submit only if `timeout_count > 0`, and `stalled_resends` allows only 64 such timeouts plus 100 per second.

**Fix.** At the deadline, an unsaved submission fails only if the routing table still gives its sender to the refusing shard. Otherwise it goes to the new owner.
At a round trip of 100 ms, all 500 transfers settled in each of three runs, against 140 to 142.

**Cost.** Most of such a batch waits for that deadline, so it took 2.5 s.

**Tests.** `batch_follows_a_sender_that_left_a_refusing_shard` and `refused_submission_awaits_a_route_refresh`
