# A dishonest gateway can swap the two results of a duplicate

**Found by** a tester of the clients, a model.

**Symptom.** A proxy replaced `reference_released` with `duplicate_reference`, so the manual's webhook handler acknowledged a top-up that had returned. The opposite swap makes an SDK report that a paid one had no effect; a new request with that reference is then a duplicate again, so nothing is paid twice.

**Cause.** Both results have the same proof, the duplicate's own entry. The gateway tells them apart by quorum reads, which carry no proof.

**Open.** The sender's shard cannot decide it when it executes the duplicate, since it never learns that a transfer has settled. A proof of the first request would do for one direction, but a claim lasts for good and validators prove a request only while they have its record.
The manual now says that this distinction trusts the gateway.

**Test.** `gateway_forges_result_of_duplicate` in `tests/bugs` is expected to fail.
