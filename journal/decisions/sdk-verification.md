# What the SDKs trust, and how they verify

## Problem

The SDKs reach the ledger through a gateway that someone else may run. They have to sign exactly the bytes that Rust
verifies, and must not report an outcome that no committee certified.

## Decisions

- **The API carries encoded bytes, not JSON requests.** With JSON, the gateway would rebuild the signed bytes, and a
  stored request would depend on two encoders agreeing. With bytes, a resend is identical by construction. The cost is
  that OpenAPI cannot describe a valid request, so schemathesis is given real ones.
- **Two error classes instead of a finality flag.** The gateway's `is_final` is a claim without proof. A dishonest
  gateway could answer `insufficient_funds` for a settled payment and so cause a second one. `RejectedError` therefore
  needs a certificate, and everything else is `UnresolvedError`.
- **Certificates are listed once per response.** One of a 10-validator committee is about 700 bytes and needs seven
  signature checks, against about 450 bytes and ten hashes for an entry.
- **ZIP-215 as a fallback.** OpenSSL and libsodium refuse a signature whose R has a small-order component, which
  validators accept. One Byzantine signer could thus make valid certificates fail in an SDK. The SDKs try the fast
  library first and check a refused signature with the cofactored equation: `@noble/curves` in TypeScript, and 40 lines
  of integer arithmetic in Python. A test vector has such a signature.
- **Layouts are declarations.** Each SDK has a codec of under 200 lines, and describes the types to it as dataclasses or
  as combinators. It is slower than handwritten encoders would be, but one process still handles 7,000 to 9,000
  transfers/s, and a backend scales by processes.
- **A read names its subject.** Forked Python workers shared the parent's connection, and 7 to 10% of their reads returned
  another worker's account. Each process now has its own connections, but a caching proxy or a gateway restarted on
  another network can misdirect an answer too. Comparing `id` would miss pages and `not_found`, so every response has the
  network id and the call's path and query. They are in the body, because a proxy may drop unknown headers.
- **A refusal is final only if the request confirms it.** Some requests can never get a certificate, so an outbox resent
  them for good. Trusting the gateway's `is_final` would allow the double payment above. The SDK instead checks the
  claim against the request's own bytes and the local clock, and still reports it as unresolved. Only malformed seats
  under a valid signature are a `RejectedError`, since that needs no one's word.

## What the tests found

Schemathesis sent `"timeout_ms": 238.0`, which JSON Schema counts as an integer and serde refused.
