# An operation of an inactive protocol timed out without end

**Found by** the tester of admitted bugs.

**Symptom.** Under protocol 2, a `Payout` got `timeout`, also after its expiry and after 24 hours, so an outbox never ended.

**Cause.** Validators refused it as `malformed`, which the client believes only if it finds the defect itself. Expiry and the watermark were checked only by execution, which the request never reached.

**Fix.** After f+1 such refusals the client returns `InactiveOperation`, which names the version and is not final, since the request may execute after the activation. Admission refuses it as `expired` or `outcome_unknown` once ledger time allows, and an idle shard makes a block for that.

**Cost.** `ClientError` has a new variant.

**Test.** `operation_of_an_inactive_protocol_ends_once_a_correct_validator_refuses_it`, `inactive_operation_gets_a_final_refusal_once_it_has_expired_or_its_id_has`
