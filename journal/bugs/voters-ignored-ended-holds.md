# One validator could order an item against a hold that had ended during a long stop

**Found by** the tester of the core.

**Symptom.** After a stop of 30 minutes, one host booted with the time of the stop, and its clock was corrected 1 s after the validator's start. Reads had shown no hold.
A capture in transit then settled, and a transfer was rejected as `insufficient_funds`.

**Cause.** That validator took its jump for a step of a running clock, so it had no [guard](expired-hold-after-stop.md). Its peers postponed their votes only for requests that use a hold.

**Fix.** A voter applies its own guard to each request and bundle of a vertex. A step before a quorum has answered the start counts as part of the stop.

**Cost.** While the guard is active, a voter reads each sender's reserves on the protocol thread. A validator whose clock stays at the time of the stop keeps its shard running rounds until a current request arrives.

**Open.** A postponed vertex still gets its votes if its round has no quorum without it. That takes a second validator that is down, and an author that is faulty, has such a clock, or had proposed the vertex before the stop.

| Option, compared on paper | Verdict |
|---|---|
| Never vote for it | The round never ends if the silent validator is the faulty one and the vertex is from before the stop |
| Vote once the clock is confirmed | The round's timestamps are signed by then, so its block has the same time |
| Refuse reads of holds meanwhile | The item still meets the hold |

**Tests.** `voters_postpone_a_transfer_that_an_ended_hold_would_block`, `voters_postpone_a_bundle_that_captures_an_ended_hold` and `clock_that_is_corrected_before_any_peer_replies_counts_as_a_long_stop`.
`vertex_that_its_round_needs_does_not_meet_an_ended_hold` is expected to fail.

**Closed** by [one time for blocks and reads](../decisions/one-time.md), which removed the guard.
