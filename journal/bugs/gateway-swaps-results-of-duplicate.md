# A dishonest gateway could swap the two results of a duplicate

**Found by** a tester of the clients, a model.

**Symptom.** A proxy replaced `reference_released` with `duplicate_reference`, so the manual's webhook handler acknowledged a top-up that had returned. The opposite swap made an SDK report that a paid one had no effect.

**Cause.** Both results had the same proof, the duplicate's own entry. The gateway told them apart by quorum reads, which carry no proof.

**Fix.** Under protocol 6, that entry names the claimant, and says whether its record had expired. The gateway adds the claimant's final proof, and the SDKs take the code from it. [The options](../decisions/proof-of-duplicate.md) explain why.

**Cost.** A duplicate's entry and record have 24 more bytes, and its answer needs a replay of the claimant. An SDK of 0.2.0 shows a `leg_index` of 0 for a duplicate.
A resend whose claimant was rejected stays `reference_released` even if a later equal request has settled.

**Open.** Protocol 5 cannot name the claimant. Under protocol 6, the SDKs still take the gateway's word once the claimant's record has expired.

**Tests.** `gateway_forges_result_of_duplicate` in `tests/bugs`, a unit test in each SDK, and `top_up_is_paid_once_after_a_lack_of_funds_a_move_and_three_days`.
That script is expected to fail under protocol 5, and so is `gateway_forges_result_of_expired_claim`.
