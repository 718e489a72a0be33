# One caller's invalid signatures delayed other callers

- **Found by:** the tester of clients and connectors, in two forms.
- **Symptom:** beside 8,000 invalid signatures/s with `timeout_ms: 1`, 64 to 76% of another caller's payments timed out. One burst of 60,000
  with default options delayed some by over 3 s.
- **Cause:** the gateway verified a caller's signatures only after a validator's refusal had reached a call that still waited. Until then it
  forwarded them on connections that all callers share, which validators throttle for invalid signatures.
- **Fix:** it verifies every signature before admission, and keeps no list of suspects. A bound on each caller's unverified requests would
  verify nearly as many under load, and would grow with the number of callers.
- **Cost:** one signature verification per request, in sequence within a batch.
- **Tests:** `invalid_signature_is_refused_without_a_reply_of_a_validator` and `burst_of_invalid_signatures_does_not_reach_validators` in
  `crates/gateway/tests/gateway/limits.rs`.

**Second reading.** The changed test is stricter: none of 200 forged requests may reach a validator, where one of three could before.
