# A request in a `memoryview` never got a final error

**Found by** a tester of the connectors, a model.

**Symptom.** An expired request that psycopg2 had read back got `invalid_response`, which is not final, so its outbox resent it for good.

**Cause.** Only a refusal makes the Python SDK decode a request, and the decoder expects `bytes`.

**Fix.** `SignedRequest` copies any other buffer into `bytes`, and raises `TypeError` for anything else.

**Tests.** `python_sdk_memoryview_request` in `tests/bugs`, and `test_request_from_any_buffer_equals_that_from_bytes`
