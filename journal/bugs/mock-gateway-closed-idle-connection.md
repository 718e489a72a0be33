# A test of the TypeScript SDK counted a resent call

**Found by** a full test run on a machine at nine times its capacity: "largest requests share calls below 1 MiB" saw 3 calls instead of 2.

**Cause.** Signing 1,000 requests blocked the event loop for over 5 s, so the mock gateway's keep-alive timeout closed the connection under the next call. The SDK rightly resent it.

**Fix.** The mock keeps idle connections open. With a busy loop of 5.5 or 7 s before the submission, the test failed; with the fix and a loop of 6 s, it passes.
