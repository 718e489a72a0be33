# A request just after a handoff revived an ended hold

**Found by** the tester of the clients' record.

**Symptom.** A handoff was in transit when the network stopped for 23 hours. An account of the destination then sent requests that it had signed during the stop.
Reads of the moved account showed no hold and then one, and a capture took it 11 hours after its end.

**Cause.** No item could end the [guard](handoff-brought-ended-hold.md) for 10 s of ledger time after a handoff. But an unconfirmed clock follows request ids, so the next commit could be minutes later.

**Fix.** The guard keeps the buckets that were moving to the shard before it ended, and then the ends of the holds that they brought. [One item](guard-ended-before-hold.md) does not remove those. That replaces the margin.

**Cost.** One more scan of the holds of each such bucket.

**Test.** `request_from_during_the_stop_does_not_revive_the_hold_of_an_arriving_bucket`. It replaces `item_does_not_end_the_guard_just_after_a_handoff`, which tested the margin.
