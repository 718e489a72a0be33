# TypeScript calls never returned behind a compressing proxy

**Found by** the tester of the SDKs, the gateway and the Rust client. Behind nginx with gzip, calls whose response arrived at their attempt's timeout neither returned nor threw.

**Cause.** The SDK relied on the abort signal. Node.js 20 ignores an abort between the last byte's arrival and its decompression.

**Fix.** Every wait for a response or a part of its body races against the call's `Deadline`. The abort only releases the connection.

**Cost.** None measured.

**Tests.** `body that never ends times out` in `sdk/typescript/test/deadlines.test.js`.
