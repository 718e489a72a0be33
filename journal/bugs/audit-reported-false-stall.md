# The audit reported a moving bucket as value on a stalled channel

**Found by** a model-run test of sales.

**Symptom.** On a healthy network, 3 of 20 audits passed with the value of moving buckets as `sent_before_window`, which is not verified.

**Cause.** The entry of a refund claim for a face price of 0 does not show whether its ticket returns, so a handoff in the same block has no known value. The audit accepted that whenever any segment was unacknowledged, as on every busy network.

**Fix.** If the handoffs' value is unknown and one of them has arrived after the cut, the audit takes a new cut. None of 60 audits then showed it.

**Cost.** At least 3 s for each such cut.

**Test.** `arrived_handoff_of_unknown_value_needs_a_new_cut`
