# A hold that ended after the guard had ended was shown and captured

**Found by** the tester of the fixes for holds.

**Symptom.** After a stop of 2 hours, a hold ended 40 s after the start, before any request had a current id. Reads still showed it, and an old capture took it.

**Cause.** The [guard](expired-hold-after-stop.md) refuses nothing until a hold has ended. An item from during the stop, here a handoff, therefore passed and ended it for all holds.

**Fix.** The guard keeps the ends of the holds from before that item, and starts again when the wall clock reaches one.
It keeps none if the item has passed over 10 s after a hold's end. Its peers then have other clocks, and one fast clock would otherwise refuse requests for as long as its shard has holds.

**Cost.** With clocks that are fast from the start, a long hold from before it has [its effect](fast-clock-start-hides-hold.md) once they reach its end.

**Tests.** `hold_that_ends_after_a_request_from_during_the_stop_is_omitted` and `validator_that_alone_starts_with_a_fast_clock_admits_what_its_peers_order`
