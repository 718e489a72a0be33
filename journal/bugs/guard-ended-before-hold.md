# A hold that ended after the guard had ended was shown and captured

**Found by** the tester of the fixes for holds.

**Symptom.** After a stop of 2 hours, a hold ended 40 s after the start, before any request had a current id. Reads still showed it, and an old capture took it.

**Cause.** The [guard](expired-hold-after-stop.md) refuses nothing until a hold has ended. An item from during the stop, here a handoff, therefore passed and ended it for all holds.

**Fix.** The guard keeps the ends of the holds from before that item, and starts again when the wall clock reaches one that was not captured or released.
It drops them if items then pass for over 10 s and three stall durations. Its peers then have other clocks, and one fast clock would otherwise refuse requests for as long as its shard has holds.

The tester of a first version found that one late item sufficed for that, that the holds of an arrived bucket were never dropped, and that captured holds counted. The next found that items in flight outlast a fixed 10 s at a round trip of 4 s.

**Cost.** Each such start scans the shard's holds. One validator with a fast clock stays guarded for 10 s longer. With clocks that are fast from the start, a long hold from before it has [its effect](fast-clock-start-hides-hold.md) once they reach its end.

**Open.** That margin is measured by the wall clock, so a stall with items in flight uses it up. A later tester paused two of four validators for 15 s, and a capture then took the hold 45 s after its end.
Counting only the items of later rounds was not tried. `stall_with_requests_in_flight_does_not_revive_an_ended_hold` is expected to fail.

**Tests.** `hold_that_ends_after_a_request_from_during_the_stop_is_omitted`, `items_that_execute_late_do_not_revive_an_ended_hold`, `items_in_flight_at_a_long_round_trip_do_not_revive_an_ended_hold`, `items_that_keep_passing_end_the_guard_of_every_hold`,
`end_of_a_captured_hold_hides_no_other_hold_after_a_start_with_fast_clocks` and `validator_that_alone_starts_with_a_fast_clock_admits_what_its_peers_order`

**Closed** by [one time for blocks and reads](../decisions/one-time.md), which removed the guard.
