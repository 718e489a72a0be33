# The keys of a retired shard could still change the registry

**Found by** reading the fix of forged source blocks.

**Symptom.** Execution ignored the bundles of a retired shard, but took its handovers, and a restore listed both as dependencies. Nobody guards such keys. With 2f+1 of them, one faulty validator of the control shard could order
a handover before each addition, whose proposal names all current records and was then refused. A proposal to replace a member of a retired shard was applied, and never took effect.

**Fix.** The predicate of current blocks excludes retired shards, validators propose no handover of one, and that proposal is refused.

**Tests.** `keys_of_a_retired_shard_change_no_record_and_delay_no_restore` in `crates/execution/tests/execution/added_shards.rs`.
