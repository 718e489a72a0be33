# A TypeScript job exited with 0, without an outcome or an error

**Found by** the tester of the SDKs, the gateway and the Rust client. Behind a TCP proxy whose gateway was down, `Ledger.connect` never settled, and Node.js exited.

**Cause.** The first `fetch` of a Node.js 20 process may never settle if its connection is closed at once. The only timer was that of `AbortSignal.timeout`, which does not keep the process alive.

**Fix.** Each HTTP call has a `Deadline` with an ordinary timer. In both SDKs, a repeated attempt to connect now gets only the remaining time.

**Cost.** Such a job reports `unreachable` only after its timeout.

**Tests.** `sdk/typescript/test/deadlines.test.js`.
