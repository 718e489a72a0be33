# A question mark in a URL parameter disabled `sslmode`

**Found by** the tester of assumptions about libraries and services.

**Symptom.** With `?sslmode=require&password=ab?cd`, the indexer connected in clear text.

**Cause.** The URL was split at its last `?`. The driver then read `sslmode` itself, and the default of the other half overwrote it. A percent-encoded parameter name had the same effect.

**Fix.** The URL is split where the driver splits it, and names are decoded. The `url` crate cannot do that: it refuses several hosts, and a `?` in a password. If the first `@` follows something like a parameter, the driver and libpq disagree on the host, so the URL is refused.

**Cost.** A password with `?` and a later `=` must be percent-encoded.

**Test.** `sslmode_applies_whatever_else_the_url_contains`
