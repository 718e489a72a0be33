# A distant validator never catches up after a restart

**Found by** the tester of consensus and durability.

**Symptom.** At a round trip of 1 s or more to a committee that makes 80 blocks per second, its lag grows without end.

**Cause.** It obtains at most 64 certificates and 128 rounds per round trip.

**Fix.** Both are requested before earlier replies arrive: four rounds per round of the committee, and a certificate of
every 32nd waiting commit, in up to 128.

**Result.** Real processes, with 2 s of delay on what one sends, after its restart of 3 s: 4,881 blocks behind after 120 s before, and level after 31 s now.

**At 10 s and more** it was still not ready after 400 s. Three more limits were per round trip:

| Limit | Now |
|---|---|
| 16 open requests for rounds | One per 250 ms of the measured round trip |
| 192 open requests for batches | A window that doubles while replies are no later than before, up to 4,096 |
| Signatures over 512 blocks ahead were dropped, so it stayed one round trip behind | Those of every 32nd block are kept, up to 131,072 blocks ahead, and certify the blocks before them |

With real processes, one run each, it was level after 163 s at a delay of 10 s, and after 494 s at 30 s, with one and two state syncs. The window then started at 64, not 192.

**Cost.** A faulty peer can make a validator store 4,096 more signatures, which are verified only at their height.

**Tests.** `distant_validator_catches_up_after_a_restart`, `validator_catches_up_at_over_512_blocks_per_round_trip`,
`validator_catches_up_at_over_2048_rounds_per_round_trip`, `backlog_has_a_bounded_number_of_open_certificate_requests`.
