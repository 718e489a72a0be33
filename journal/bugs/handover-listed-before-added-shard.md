# A gateway listed a handover without the shard that its committee had added

**Found by** a tester of reconfiguration, a model.

**Symptom.** A gateway and an application started while shard 0 had no quorum. Afterwards, every settled payment on an added shard was `invalid_proof`, until the application restarted.

**Cause.** An SDK accepts no shard from a committee whose end it has seen. Handovers come from any one validator, but additions needed a linearizable read of shard 0, so the gateway listed the former first.

**Fix.** A gateway lists a handover of shard 0 only once it has that shard's governance from the handover's height or later. The SDK's rule stays, since without it retired keys could add a shard, and installed SDKs are fixed too.

Withholding alone would leave recent proofs unverifiable during an outage. So while shard 0 is silent, a process also reads the governance at each height that one of its validators reports, which needs f+1 equal answers,
and from the other shards. Such an answer may be old, but the ledger has decided it. One validator's word is never enough.

**Related.** `mojave balances` and `statement` never read the governance, and so waited for a retired shard. Four commands and the gateway asked only shard 0 for the active protocol, and failed without it.
The commands now ask the account's shard, and the gateway takes the highest version that f+1 validators of a shard report.
Services and `proposal` commands also learn an announced address in this way, so a second announcement works with an older `genesis.json`.

**Cost.** With at most f validators of shard 0 up, a new gateway lists none of that shard's handovers beyond its `genesis.json`. `balances` and `statement` wait 3 s while shard 0 is down.

**Tests.** `sdk_never_accepts_added_shard`, `commands_wait_for_retired_shard`, `announced_address_not_followed` and `commands_need_stopped_control_shard` in `tests/bugs`
