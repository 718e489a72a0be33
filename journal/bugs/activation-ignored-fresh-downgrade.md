# An activation ignored a validator that had just been downgraded

**Found by** the tester of deployment.

**Symptom.** The refusal of `protocol activate` named one of two downgraded validators. With only the other one, it would have activated, and that validator would have halted.

**Cause.** The command looked at a validator's answer only if the ledger lacked its support. The ledger learns of a downgrade later, and not at all while that shard has no quorum.

**Fix.** `protocol activate` and `protocol show` take the lower of both versions.
A validator that does not answer may have been downgraded too, so `protocol activate` waits until 2f+1 of each shard confirm their support. `protocol show` suggests an activation only if all answer.

**Cost.** The command activates nothing while any shard lacks a quorum.

**Tests.** `downgrade_that_is_not_recorded_yet_prevents_an_activation`, `activation_needs_a_quorum_of_each_shard_to_answer`.

**Open.** Up to f silent validators per shard still count with their last report. One that was downgraded halts at its next start, until it is upgraded, and loses nothing.
It sends the same messages as an upgraded one that is down: none. So a command can only refuse both or accept both. The release of protocol 3 documents an activation
while one validator of each committee is down, and `activate_protocol` of the independent check requires it, without `--ignore`.

**Verdict.** It is therefore a [limit](../../docs/guarantees.md), which `silent_downgraded_validator_misses_an_activation_and_returns_once_upgraded` tests.
