# A member that lags behind a handover needs the former member

**Found by** seed 2890 of the simulator, which also fails without the fixes of the [review](../decisions/review-of-protocol-5.md).

**Symptom.** Member 1 of a committee of four was replaced, and stopped once the new committee had certified a checkpoint. Member 2 was correct, but had not passed the handover.
All members then lost power, which lost the proof of that checkpoint, and member 0 lost its disk. Members 1 and 3 stayed in the new term, members 0 and 2 in the old one, and no block followed.

**Cause.** Without a certified checkpoint, a snapshot needs the word of f+1 peers. A member keeps the former committee as its peers until it has flushed the last block, so it refuses the new member's key, and only member 3 was left.
A stopped former member is thus one of the former committee's f faults until every member that stays has passed the handover.

`mojave member replace` waited for a member that lagged and answered, but reported completion while one was unreachable. A tester of the earlier leads, a model, reached the stall that way on real processes.

| Option | Verdict |
|---|---|
| Let the simulator's operator wait, as the command does | It hides the case of an unreachable member. |
| Switch to the new committee's keys after a timeout | A member that has missed the last block may need the former member, and the new member needs that one. Both would wait for good. |
| Switch at a certificate of the new committee | Safe, but this seed has lost every such certificate. |
| Alternate between both sets of keys while stalled, with a doubling interval | Chosen. |

**Fix.** A member that lacks its committee's last block switches its peers between that committee and the next after 10 s without a new block. The interval doubles after every second switch, up to 640 s.
A member of only the next committee may send it the messages of a state sync, certificates and handovers, and has no vote. Whenever the key of an index changes, on any shard, state sync forgets what that index has claimed, so f+1 claims come from one committee.
`member status` and `member replace` call a handover complete only once every member is ready.

**Tests.** `member_that_has_missed_the_last_block_gets_it_from_the_new_one_once_the_former_has_stopped` in the simulator, and the script `handover_complete_with_unreachable_member`. Seed 2890 no longer reached the case in 0.2.0.
On real processes with 5 million wallets, the former member and one other were killed just after the new member's sync. In one run each, 0.2.0 settled no payment in 56 s, and this code settled one after 17 s.

**Cost.** In this case the shard still pauses for 10 s or more. `member replace` waits for as long as a member of a changed committee is down.

## A member that outlives its peers

Of the 5,000 seeds from 100,000 on, only 101350 failed on `6b970cb4`. One member of seven was paused during 11 handovers, which replaced and stopped all six others. It then stayed in the first term, while the shard ran on.
The same tester showed it on real processes, for a shard that was cut off while all four members of another were replaced.

**Cause.** It knew no key of a running peer, and its transport refused the new members that dialed it with the handovers.

**Fix.** A validator takes handovers from [any key](../decisions/unknown-peers.md).

**Tests.** `member_that_was_down_while_all_its_peers_were_replaced_rejoins` and `shard_that_was_down_while_all_members_of_another_were_replaced_rejoins` in the simulator, and the script `stopped_shard_misses_all_handovers`.
