# The grace period of every move was at most 5 s

**Found by** the tester of the core, with real processes. Only the unreleased protocol 4 had it.

**Symptom.** A bucket of 75 MB moved to a shard with one slower disk. `Ready` came 5 s after the third copy, so the fourth validator stopped executing.
With another one killed, payments within that shard took 16 to 18 s.

**Cause.** The [limit on the grace period](grace-period-after-outage.md) used the size in the attested manifest. Validators attest before they scan, so it was always 0. Only the tests' harness supplied one.

**Fix.** The source sends the size from the bucket's replicated summary. A size of 0, in a manifest from before the activation, sets no limit.
The harness attests to zeros, except where it reproduces a released fixture. Nothing else reads the manifest's size or digest.

**Cost.** The size includes the records that stay on the source, so an outage lengthens the grace period of a busy bucket by more than its copy explains, but never by more than under protocol 3.

**Tests.** `grace_period_limit_grows_with_the_bucket_size`, `grace_period_of_a_manifest_from_protocol_3_has_no_limit` and `grace_period_of_an_empty_bucket_is_limited`.
