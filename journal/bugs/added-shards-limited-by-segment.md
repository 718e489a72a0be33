# Only 55 shards could be added

**Found by** a tester of limits, a model, on real processes.

**Symptom.** With committees of 10, the ledger refused the 56th addition. The manual allows 256.

**Cause.** An added shard gets the whole governance in one message, which had to fit in a segment. Each addition takes about 3 kB of it.

**Fix.** From protocol 6, an introduction above 64 KiB is sent in parts, which the added shard keeps per sender until one is complete. Dropping the approvals would have given about 85 shards, and released SDKs need them.

**Limit.** An addition names the committee record of each shard that has had a handover, and a proposal has at most 60 KiB. By its encoding, that allows about 75 such shards of 10 validators since the last restore.

**Tests.** `shard_is_added_beside_a_governance_that_exceeds_a_segment`, which shows both protocols, and the script `added_shard_limit`.
