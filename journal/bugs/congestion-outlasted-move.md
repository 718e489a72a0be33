# A shard refused payments to a bucket after its congested move had ended

**Found by** the tester of the fixes of moves and time.

**Symptom.** A third shard got `DeltaCongestion`, and was down when the move ended. While the former source was down, it refused payments to the bucket as `overloaded`, although the new owner was healthy.

**Cause.** Only the source's next message ended the congestion. `MoveCongested` likewise outlasted a later move of the bucket.

**Fix.** The epoch that switches a bucket clears both, and an announcement that its marker has overtaken is ignored. An abort needs no such rule, because the bucket stays on the source until a later switch.

**Cost.** None.

**Tests.** `delta_congestion_ends_at_the_switch_without_a_message_from_the_source` and `parked_congestion_ends_at_the_next_move_without_a_message_from_the_destination`.
