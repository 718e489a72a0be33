# Keys outside the program

A marketplace keeps its treasury key in a key management service (KMS), and a fan's key should stay in the fan's browser. Both sign asynchronously, and `sign` took only a key in memory.

## The interface

| Option | Result |
|---|---|
| Make `sign` asynchronous | It breaks every released program, and a promise per signature is a cost for those who need none |
| Expose the message to sign, and a function that attaches the signature | The smallest API, but each user must get three steps right, and scan tokens need another pair |
| **`signAsync` beside `sign`, with a callback** | Chosen. The request is checked before the callback runs, since a KMS charges and logs each call. |

The SDKs verify what the callback returns. The usual mistakes (another key version, the pre-hashed variant of Ed25519, a base64 text) would otherwise give a request that the program stores for resends and the gateway refuses.

## The browser build

The SDK used `node:crypto`, `node:fs`, the event loop's utilization and `Buffer`. The first three are now in `platform.ts`, which the bundle replaces. `Buffer` comes from the `buffer` package:
rewriting the codec for `Uint8Array` would lose Node.js's native hexadecimal conversion on every id. The bundle has 103 kB, or 36 kB compressed. WebCrypto verifies only asynchronously, so a browser
verifies certificates with `@noble/curves`. The gateway sends no CORS headers, and we kept that: its token would have to be in the page.

## Loading a key in Node.js

A custodial backend loads a key per request, which cost eight times as much as signing. CPU microseconds per key, one run of 1,000 on a busy machine:

| Method | Node.js 20 | 24 | 26 |
|---|---|---|---|
| Import DER, export the public key as DER (before) | 871 | 152 | 146 |
| Import DER, export as JWK | 765 | 98 | 76 |
| Import and export JWK, with a known public key | 82 | 77 | 77 |
| Derive the public key with `@noble/curves` | 699 | 574 | 584 |

We first wanted JWK with an empty public key everywhere. Node.js 20 ignores that field, but 24 and 26 refuse it. So the SDK tries it once, and otherwise uses DER, which those versions decode quickly.
libsodium would reach Python's 16 µs, and we did not try it: a native addon needs a build for each platform, and its WebAssembly build starts asynchronously, which `require` cannot load.
