# Under load, a gateway reports a refused credential as a timeout

**Found by** the tester of the last fixes.

**Symptom.** Of 20,000 requests with `timeout_ms` 10,000 to a shard that refuses the credential, about 16,100 end as `timeout`. A build from before [the fix for a refusing former owner](refusing-former-owner.md) reports all as `unavailable` in 1.3 s. Other shards are unaffected.

**Cause,** inferred. Each refusal starts a new 2 s wait for a route refresh, during which each call holds its gateway slot.

**Open.** An untested fix: keep one deadline per shard in `fail_refused_calls`, and start another only 10 s after it.

**Test.** `refusal_fails_a_call_for_an_account_whose_route_was_just_refreshed` is expected to fail. It shows the repeated wait by the order in which the client's calls end. No test covers the gateway's timeouts.
