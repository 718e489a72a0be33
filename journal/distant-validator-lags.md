# A distant validator never catches up after a restart

**Found by** the tester of consensus and durability.

**Symptom.** At a round trip of 1 s or more to a committee that makes 80 blocks per second, its lag grows without end.

**Cause.** It obtains at most 64 certificates and 128 rounds per round trip.

**Not fixed.** No fix has been tried. Both requests need a window that grows with the round trip.

**Test.** `distant_validator_catches_up_after_a_restart` is expected to fail.
