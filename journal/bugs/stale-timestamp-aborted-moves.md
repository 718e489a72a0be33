# A stale timestamp aborted moves between shards with equal clocks

**Found by** the tester of the fixes of moves and time.

**Symptom.** With one source validator down and another paused repeatedly for 7 s, all 14 moves were aborted, at round trips of 300 to 1,500 ms.

**Cause.** After a pause, a commit can have a timestamp from before it and a bundle from after it. The source took the difference for a lead of the destination.

**Fix.** Such a bundle only causes a `TimeProbe`, whose answer repeats the time that the source saw. The move is aborted if that time is still over 5 s ahead at the answer,
or if 16 consecutive samples show a lead.

**Cost.** The abort of a move to a shard that is ahead takes one more round trip, and up to 15 if the lead is less than a round trip above 5 s.
A source that keeps pausing needs [several samples](outage-hid-destination-lead.md). At a round trip of 300 ms, with about 1 s between pauses of 7 s, two moves took 3 and 5 minutes; with about 3 s between them, five took 12 to 37 s.

**Test.** `stale_timestamps_of_the_source_do_not_abort_a_move`.
