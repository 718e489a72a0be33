# The validity of an item depended on the known handovers

**Found by** a [review of protocol 5](../decisions/review-of-protocol-5.md).

**Symptom.** A bundle or a handover whose header names a generation beyond `genesis.json` was valid for a validator that knew of no handover of that shard, and invalid for one that did. An invalid item voids its batch, so the two would diverge.
It needs 2f+1 signatures of the first committee: leaked former keys, or a drill under a release before protocol 5.

**Cause.** Items shared the look-up of clients, which accept an unknown generation only while the shard has no committee record.

**Fix.** Items decide by the first term alone, and clients keep their rule. Execution ignores such an item in any case.

**Tests.** `item_of_an_unknown_generation_is_equally_valid_before_and_after_a_handover` in `crates/types/src/handover/tests.rs`.
