# Under load, a gateway reported a refused credential as a timeout

**Found by** the tester of the last fixes.

**Symptom.** Of 20,000 requests with `timeout_ms` 10,000 to a shard that refuses the credential, about 16,100 ended as `timeout`. A build from before [the fix for a refusing former owner](refusing-former-owner.md) reported all as `unavailable` in 1.3 s. Other shards were unaffected.

**Cause.** Each refusal started a new 2 s wait for a route refresh. Such requests are late, so the gateway's window shrank to 64, and a refusal comes only with each dial, four times per second.

**Fix.** A shard's refusals share one deadline while they are under 10 s apart. That alone left 9,597 timeouts, so a refused credential now also grows the window. None timed out, and all ended in 3.9 s.

**Cost.** After the first 2 s, a call fails at the next refusal, also if its account has only just moved; its retry finds the new owner. Calls also fail that a validator which still accepts the credential would have served:
with 2 of 4 refusing, 11,676 of 20,000 instead of none.

**Tests.** `refusal_fails_a_call_for_an_account_whose_route_was_just_refreshed` and `refused_credential_grows_the_window_unlike_a_refused_request`
