# Silent validators at consecutive indexes stopped the archiving of commits

A tester of the limits, a model, paused validators 0 to 2 of 10. A restore from the archive lost the last 13 s, and with 6 of 19 the last 121 s.

The archiver asked the members in index order for the contents of commits, waited for each, and doubled its timeout after each silent one.

It now asks all for the digests, and then for the contents one that has just listed them. If that one has not replied within 250 ms, or twice its last latency, it also asks the next, and takes the first valid reply.
A member with an unanswered request is asked last. No timeout ends a request, so the archiver also works at any round trip.

`silent_validators_are_never_asked_for_the_contents_of_commits` in `crates/archive/tests/archiver/commits.rs` fails without the fix. Each fetch of commits takes one more round trip.
