# Verifying a bot's refused requests starved a gateway

- **Found by:** the tester of gateways and SDKs under overload.
- **Symptom:** beside a bot, fans had a p99 of 5.7 to 7.8 s, and `/ready` answered 503. It came with the [fix for invalid signatures](gateway-forwards-invalid-signatures.md).
- **Cause:** the gateway verified each request before it refused it. Also, a batch yielded its thread inside `buffer_unordered`, which does
  not pass a yield on while a result is ready. So a batch of refused requests held a worker thread for 1,000 verifications.
- **Fix:** `Admission::check_capacity` refuses before the verification, and changes no state, so a forgery still raises no rank.
  `run_in_turns` yields after every 16 requests.
- **Cost:** a request that is refused early does not count for its sender's rank, and gets `overloaded` even if its signature is invalid.
- **Tests:** `request_that_a_full_queue_would_drop_is_refused_unverified` in `crates/gateway/tests/gateway/waiting_calls.rs`,
  `only_the_longest_account_of_a_full_queue_is_refused_before_verification` and `batch_yields_its_thread_although_its_requests_are_refused_at_once`.

`sdk/python/measure_bot.py` with 256 connections, on 2 shards of 4 validators without added delay, and 32 cores at a load of 13 to 51. Old and new
alternated three times. No run had a timeout or a failed `/ready`, so they show the delay but not the tester's worst case.

| Flood | Gateway's cores | Fans' p99, old | Fans' p99, new |
|---|---|---|---|
| Sold-out orders | 2 | 1.61 to 3.10 s | 0.29 to 0.39 s |
| Sold-out orders | All | 0.31 to 0.38 s | 0.09 to 0.21 s |
| Duplicates | All | 0.27 to 0.31 s | 0.05 to 0.08 s |
