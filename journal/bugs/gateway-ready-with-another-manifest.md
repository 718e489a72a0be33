# A gateway was ready with the manifest of another restore

**Symptom.** A gateway whose `genesis.json` had a drill's restore 1 answered `/ready` with 200 while the validators ran another restore 1. It could verify no outcome.

**Cause.** The probe compared generation numbers in headers from quorum reads, which need no certificate.

**Fix.** After a restore with a manifest, the gateway verifies one block at its start, and is not ready before that. It repeats the check whenever no shard has answered.
Only invalid replies of f+1 validators make a ready gateway unready again: with a timeout, an overload could take all gateways out of service.

**Tests.** `gateway_is_not_ready_with_another_manifest_of_the_same_generation` in `crates/gateway/tests/gateway/access.rs`.
