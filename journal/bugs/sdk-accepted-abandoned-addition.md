# The SDKs accepted a shard whose addition was abandoned

**Found by** reading, by a model.

**Symptom.** The keys of an addition that was approved but never applied, with a dishonest gateway, could forge a `settled` outcome for any request.

**Cause.** An SDK accepted an added shard on the approvals of 2f+1 of shard 0. Those precede the ledger's decision.

**Fix.** A validator signs, on request, each addition in its certified state, in a domain of its own. A gateway collects 2f+1 such signatures from the current committee of any shard of genesis, and lists them as `applied_additions`. The SDKs accept only those.

| Option | Verdict |
|---|---|
| Shard 0's certified block with the event | No state has its height, and only an archive keeps the block |
| A leaf for each addition in every header | It needs protocol 6, and a query for the path anyway |
| Signatures of shard 0 alone | A new gateway could prove no added shard while shard 0 is down |

**Cost.** Two messages of wire version 5. After a start, an addition or a handover, one call to `/v1/network` waits for a round trip, and for about 2 s if no committee answers. A gateway that starts while all shards of genesis are down proves no added shard until one is back.
A new SDK knows an added shard only from `genesis.json` until the gateway and 2f+1 validators of one shard are upgraded. An SDK of 0.2.0 keeps the bug.

**Tests.** `test_addition_that_the_ledger_has_not_applied_is_refused`, which was expected to fail, its counterpart in `handovers.test.js`, and the script `sdk_never_accepts_added_shard`.
