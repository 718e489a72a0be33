# A time parameter above its documented bound was accepted

**Found by** CI, in which `test_schemathesis_finds_no_violation` failed now and then.

**Symptom.** `balance?time_ms=9223372036854775808` got status 200. The test's dictionaries take values from a new network, so its inputs vary despite its seed.

**Cause.** The OpenAPI schema of a `u64` has the signed format `int64`, while the gateway parsed all 64 bits. `since_ms` and `until_ms` had the same mismatch.

**Fix.** All three are a `LedgerTimeMs`, which is refused above 2^63 - 1.

**Cost.** A caller that passed 2^64 - 1 for no bound must leave the parameter out.

**Test.** `every_integer_parameter_has_the_bounds_of_its_schema` reads the document, and tries both sides of both bounds of each integer parameter of each route.
