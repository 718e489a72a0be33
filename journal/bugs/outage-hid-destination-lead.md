# An outage of the source hid the destination's lead

**Found by** the tester of the fixes of moves and time.

**Symptom.** The source had no quorum for 28 s after the manifest. The bucket then moved to a shard that had been 20 s ahead since before the plan, and its sale opened early.

**Cause.** The source compared its own time with that of the destination's last bundle, which was as old as the outage.

**Fix.** The destination compares its time with an earlier one of the source, so a delay cannot hide a lead, and reports the result in a `TimeSample`.
The source withholds `CaughtUp` and sends `TimeProbe` until a sample excludes the lead or [proves it](stale-timestamp-aborted-moves.md).

**Cost.** One more round trip if the source sent the destination nothing for 5 s before `Ready`, and three more if every hop takes over 5 s.

**Open.** Messages that always take longer than a lead cannot distinguish it from a delay, so the fourth inconclusive sample is accepted. A sample from a destination's commit whose timestamp is stale understates the lead by as much.

| Option | Result |
|---|---|
| Abort at the fourth inconclusive sample (tried) | It finds the lead, but aborts every move between equal clocks at a delay of 6 s, and from a source that keeps pausing |
| Subtract half of the round trip (on paper) | A lead of 20 s with delays of 1 s and 21 s gives the same samples as no lead with delays of 21 s and 1 s |
| Require a second accepted sample (on paper) | Every move takes another round trip, and that commit can be stale too. Until a current one, the destination's ledger time has no lead. |

**Tests.** `outage_of_the_source_does_not_hide_a_lead` and `move_ends_if_every_message_is_delayed_by_more_than_the_clock_skew`.

**Verdict.** It is a [limit](../../docs/guarantees.md). It needs over f wrong clocks, and a lead and a delay give equal samples, so any rule either accepts both or stops moves on a slow network.
`move_completes_if_slow_samples_hide_a_lead` and `move_completes_if_a_stale_timestamp_hides_a_lead` test that the move then loses nothing.
