# A forged bundle chose the relayers

**Found by** a [review of protocol 5](../decisions/review-of-protocol-5.md).

**Symptom.** A faulty validator ordered a bundle under a committee record of its own. Execution ignored it, but the relay took the `eligible` set from its header, and so let that validator choose who pushes and pulls first.

**Fix.** The relay and execution use one predicate, `Executor::find_current_bundle`. A [replayed](replayed-bundle-chose-relayers.md) one was a separate bug.

The simulator's `forge_items` behavior now signs bundles and handovers under a record of its own, and the planted bug `AnyRecordAccepted` shows that the seeds notice if execution takes them.

**Tests.** `bundle_that_execution_ignores_changes_no_turn_of_the_relayers` in `crates/validator/src/relay/tests.rs`.
