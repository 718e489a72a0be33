# Python worker threads failed once the main thread had returned

**Found by** the tester of the SDKs, the gateway and the Rust client. With a host name in the URL, every call that needed a new connection failed.

**Cause.** asyncio resolves names in a `ThreadPoolExecutor`, which refuses work from then on.

**Fix.** The SDK resolves each name on a daemon thread of its own.

**Cost.** It no longer uses `aiodns` where that is installed.

**Tests.** `test_worker_thread_resolves_a_name_after_the_main_thread_has_returned` in `sdk/python/tests/test_deadlines.py`.
