# `close` left concurrent Python calls blocked

**Found by** the tester of the SDKs, the gateway and the Rust client. A `submit` that waited for a connection never returned.

**Cause.** aiohttp cancels those waits when it closes. The cancellation ended the batch's task without a result for its submissions.

**Fix.** The pool keeps the timeout of each open call, and `close` expires them all, so they end with `closed`. A batch finishes its submissions however its task ends.

**Cost.** None measured.

**Tests.** `test_close_ends_open_and_queued_calls` in `sdk/python/tests/test_deadlines.py`.
