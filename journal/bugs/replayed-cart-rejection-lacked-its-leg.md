# The replay of a cart's rejection lacked its leg

**Symptom.** The answer to a resend had the code and no `leg_index`. The SDKs resend while a shard is down, so `leg_timed_out` usually did not name the leg.

**Cause.** A replay comes from the record, whose released format has no field for the leg.

| Option | Verdict |
|---|---|
| A new field in `Record` and `Entry` | Changes released rows, volumes, answers and proofs |
| A second kind of replay | Every comparison with `Step::Replay` would silently miss it, and the record needs the field anyway |
| **The record's `seats`, which is empty in every other rejection** | Chosen |

**Fix.** The record of a rejected cart, and its replay, have the index as their only element of `seats`. `get_seats` and `get_rejected_leg_index` separate the two. The gateway, the commands and
both SDKs show `leg_index` and no seats, also in the look-up of a request.

**Limit.** The replay of a partial `DebitAccount` likewise lacks the amount taken. The statement has it.

**Tests.** `one_refusal_restores_every_listing_hold_and_limit`, and the independent checker compares `leg_index` across resends.
