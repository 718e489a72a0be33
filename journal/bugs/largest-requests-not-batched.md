# A valid batch of the largest requests got 413

**Found by** the tester of the SDKs, the gateway and the Rust client. The gateway refused 1,000 full `AdmitAccounts`, and the SDKs sent each in a call of its own.

**Cause.** All three assumed that a request has at most 512 bytes. It can have 662.

**Fix.** `MAX_SIGNED_REQUEST_BYTES` gives the gateway's limit, and is generated into the SDKs. They split a batch below 1 MiB, which earlier gateways accept too.

**Cost.** The limit on a body is 2 MiB instead of 1 MiB.

**Tests.** `full_batch_of_the_largest_requests_is_admitted` in `crates/gateway/tests/gateway/limits.rs`, and the tests of the largest requests in `test_batching.py` and `batching.test.js`.

**Second reading.** `error_is_small_whatever_the_input` still sends exactly one byte more than the limit, which is now 2 MiB.
