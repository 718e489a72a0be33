# A member that lags behind a handover needs the former member

**Open.** It stops a shard, and loses nothing.

**Found by** seed 2890 of the simulator, which also fails without the fixes of the [review](../decisions/review-of-protocol-5.md).

**Symptom.** Member 1 of a committee of four was replaced, and stopped once the new committee had certified a checkpoint. Member 2 was correct, but had not passed the handover.
All members then lost power, which lost the proof of that checkpoint, and member 0 lost its disk. Members 1 and 3 stayed in the new term, members 0 and 2 in the old one, and no block followed.

**Cause.** Without a certified checkpoint, a snapshot needs the word of f+1 peers. A member keeps the former committee as its peers until it has flushed the last block, so it refuses the new member's key, and only member 3 was left.
A stopped former member is thus one of the former committee's f faults until every member that stays has passed the handover.

`mojave member replace` waits for a member that lags and answers, which the simulator's operator does not. But it reports completion while one is unreachable, so operators can reach the same state:
one further fault before any correct member has stored the proof of the new committee's first checkpoint. Starting the former member again should end the stall; that was not run.

| Option | Verdict |
|---|---|
| Let the simulator's operator wait, as the command does | It hides the case of an unreachable member. The seed is left failing. |
| Switch to the new committee's keys after a timeout | A member that has missed the last block may need the former member, and the new member needs that one. Both would wait for good. |
| Switch at a certificate of the new committee | Safe, but this seed has lost every such certificate. |
| Alternate between both sets of keys while stalled, with a doubling interval | It should work, if each switch discards the offers, manifests and verdicts that were counted by index. Not built. It changes no format, so a later release can add it. |

## A member that outlives its peers

Of the 5,000 seeds from 100,000 on, only 101350 failed on `6b970cb4`. One member of seven was paused during 11 handovers, which replaced and stopped all six others. It then stayed in the first term, while the shard ran on.
It presumably knows no key of a running peer, and a network of one shard has nobody else to tell it of the handovers. That was not traced further.
A real replacement needs the approval of every member that stays, which the simulator does not model. Starting the member with a current `genesis.json` was not tried. The seed is left failing.
