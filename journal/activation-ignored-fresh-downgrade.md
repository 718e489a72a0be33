# An activation ignored a validator that had just been downgraded

**Found by** the tester of deployment.

**Symptom.** The refusal of `protocol activate` named one of two downgraded validators. With only the other one, it would have activated, and that validator would have halted.

**Cause.** The command looked at a validator's answer only if the ledger lacked its support. The ledger learns of a downgrade later, and not at all while that shard has no quorum.

**Fix.** `protocol activate` and `protocol show` take the lower of both versions. For a validator that does not answer, the ledger's still counts, as `activate_protocol` of the independent check requires.

**Cost.** None.

**Test.** `downgrade_that_is_not_recorded_yet_prevents_an_activation`.
