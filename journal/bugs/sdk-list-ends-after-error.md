# A list reported its end after an error

**Found by** the tester of the SDKs, the gateway and the Rust client. After one failed page, Python's `read_page` returned None, with 100 of 500 seats read.

**Cause.** Lists were generators, and a generator that has raised is exhausted. Python's blocking iterators and TypeScript's had the same fault.

**Fix.** The cursor now outlives an error, and the next call reads the failed page again.

**Cost.** Python's blocking lists are plain iterators, without a generator's `close`.

**Tests.** `sdk/python/tests/test_lists.py` and `sdk/typescript/test/lists.test.js`.
