# Much of a batch fails if its sender has left a shard that refuses the credential

**Found by** the tester of the last fixes.

**Symptom.** All 4 validators of the sender's former owner refuse the credential. A new gateway fails 150 to 341 of 500 transfers as `unavailable`. If those validators are killed instead, all settle.

**Cause,** from reading the code. [The earlier fix](refusing-former-owner.md) gives a call 2 s to follow a route refresh. But `Submission::reroute` moves a sent submit only if `timeout_count > 0`, and `stalled_resends` allows only 64 such timeouts plus 100 per second.

**Open.** An untested fix: at the deadline, fail an unsaved submission only if the routing table still gives its sender to the refusing shard.

**Test.** `batch_follows_a_sender_that_left_a_refusing_shard` is expected to fail. It delays the resends with a long `initial_retry_timeout`, so that it does not depend on the rate limit's timing.
