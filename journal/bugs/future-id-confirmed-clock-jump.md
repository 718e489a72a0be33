# A request id in the far future confirmed any clock jump

**Found by** a tester of open leads, a model, on real processes.

**Symptom.** The validators' clocks stepped 30 days ahead, and the guard held ledger time back. One request with an id 5 years ahead, or an unsigned one with a UUIDv4,
then moved ledger time by 30 days for good. Resends of settled transfers ended as `outcome_unknown`.

**Cause.** An id counted as a time that has passed, and was clamped to the wall clock before any check. By the same rule, an id 15 days ahead moved ledger time by 15 days,
and so did a client's clock report. The tester had not tried those.

**Fix.** An id, a client's clock and a plan's expiry move the timestamps only if they are within 10 minutes of the wall clock. An id also needs a valid signature, which is
verified early only if it would confirm a jump. Later times of peers and other shards still confirm, since those pass this guard themselves.

**Cost.** After a long stop, validators whose clocks are all over 10 minutes slow are no longer started by a client. They wait until their clocks are corrected, or for an hour.
A signed request that is dated within 10 minutes of the wrong time still confirms it, as the manual says.

**Tests.** `request_with_a_distant_id_or_an_invalid_signature_confirms_no_jump` in the simulator, and two tests in `consensus/src/clock.rs`.
