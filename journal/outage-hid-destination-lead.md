# An outage of the source hid the destination's lead

**Found by** the tester of the fixes of moves and time.

**Symptom.** The source had no quorum for 28 s after the manifest. The bucket then moved to a shard that had been 20 s ahead since before the plan, and its sale opened early.

**Cause.** The source compared its own time with that of the destination's last bundle, which was as old as the outage.

**Fix.** The destination compares its time with an earlier one of the source, so a delay cannot hide a lead, and reports the result in a `TimeSample`.
The source withholds `CaughtUp` and sends `TimeProbe` until a sample excludes the lead or [proves it](stale-timestamp-aborted-moves.md).

**Cost.** One more round trip if the source sent the destination nothing for 5 s before `Ready`, and three more if every hop takes over 5 s.

**Limit.** Messages that always take longer than a lead cannot distinguish it from a delay, so the fourth inconclusive sample is accepted. A sample from a destination's commit whose timestamp is stale understates the lead by as much.

**Tests.** `outage_of_the_source_does_not_hide_a_lead` and `move_ends_if_every_message_is_delayed_by_more_than_the_clock_skew`.
