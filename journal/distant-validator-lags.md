# A distant validator never catches up after a restart

**Found by** the tester of consensus and durability.

**Symptom.** At a round trip of 1 s or more to a committee that makes 80 blocks per second, its lag grows without end.

**Cause.** It obtains at most 64 certificates and 128 rounds per round trip.

**Fix.** Both are requested before earlier replies arrive: four rounds per round of the committee, in up to 16 requests, and a certificate of
every 32nd waiting commit, in up to 128.

**Result.** Real processes, with 2 s of delay on what one sends, after its restart of 3 s: 4,881 blocks behind after 120 s before, and level after 31 s now.

**Not fixed.** At longer delays it was not ready after 400 s, in one run each. `validator_catches_up_at_over_512_blocks_per_round_trip` is expected to fail.

| Delay | Result | Limits, from the code |
|---|---|---|
| 10 s | It replayed 10 blocks/s, and then stayed one round trip behind, about 800 blocks | 192 open requests for batches. Signatures over 512 blocks ahead are dropped. |
| 30 s | Its rounds stayed behind, and only state syncs advanced it | About 2,000 rounds per round trip |

**Tests.** `distant_validator_catches_up_after_a_restart`, `backlog_has_a_bounded_number_of_open_certificate_requests`.
