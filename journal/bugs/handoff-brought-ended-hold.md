# Receipts that waited for a handoff used an ended hold after a long stop

**Found by** the tester of the fixes for ended holds.

**Symptom.** A handoff was in transit when the network stopped for 30 minutes. A parked scan then settled with an expired token, and a parked capture took a hold 25 minutes after its end.

**Cause.** The [guard](expired-hold-after-stop.md) needs a hold of the shard's own, and the destination has none before the handoff, in whose commit the parked receipts execute.

**Fix.** While a bucket is moving to the shard, receipts that could meet one of its holds wait in their channel. One that is already parked holds back the handoff.

The tester of this fix found two faults in its first version. It held back such receipts for any bucket, so a purchase ahead of the handoff stopped the move. And a handoff whose source had stopped over 10 s
after the destination counted as an item from after the stop, which ended the guard. The bucket's holds now [stay guarded](guard-ended-after-handoff.md) after such an item.

**Cost.** That bucket is then unavailable, for reads too, until a request with a current id reaches its destination, or for an hour. In the tester's case, such a request settled in 0.4 s.
Until then, a validator reads the parked receipts again whenever their number changes.

**Tests.** `receipt_for_another_bucket_does_not_await_a_handoff` and `capture_does_not_take_an_ended_hold_of_a_bucket_whose_handoff_was_in_transit`
