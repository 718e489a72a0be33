# One time for blocks and reads

**Problem.** After a stop of over 10 minutes, a validator cannot tell that stop from a fast clock. It served in both cases: blocks had a held-back time, reads used the wall clock, and a guard kept
items from meeting a hold on which the two disagreed. Ended holds [returned](../bugs/guard-ended-before-hold.md), live ones [were hidden](../bugs/fast-clock-start-hides-hold.md), and valid captures [timed out](../bugs/capture-waits-after-stop.md).

**Decision.** Such a validator neither proposes nor votes until another clock confirms its own, and reads use only the block's time. A voter postpones all payload in a stale round, so it decodes nothing.
The cost is that a committee with fast clocks refuses requests, and that the margin of an expiry against a faulty author is the stall duration, 3 s, instead of about 450 ms.

| Option | Result |
|---|---|
| Any peer with an earlier time fails `/ready` (tried) | One slow clock made the three correct validators report not ready after a real stop. Fewer than f+1 peers now contradict nothing. |
| Any such peer postpones the timeout (tried) | One faulty peer kept a committee without current clients stopped forever |
| Take peers' times only from proposals (on paper) | Those that are retransmitted after a stop are old, and would contradict every right clock. Idle peers send none. Hence `ClockQuery`, and only proposals above the recovery fence count as current. |
| `/ready` as before (on paper) | After a stop under load it needs the interrupted rounds, which need a client, which operators start after `/ready` |
| Clients report their clock with every call (on paper) | A gateway on the validators' host would confirm their wrong step at once. One report per connection does not. |
| Archivers and planners report too (on paper) | They often share the validators' hosts, and would confirm every wrong start |
| A new log record for heartbeats (on paper) | The previous release could not decode it after a downgrade. It ignores a suffix of `Record::Signing`. |

**Tests.** `simulator/clock_confirmation`, `simulator/clock_steps`, `simulator/ended_holds`, `consensus/ledger_time` and `scripts/test-clock-correction`.
