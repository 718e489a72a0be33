# A retired shard blocked restores and commands

**Found by** reading the restore, and by the independent checker's schedule of operations. No test had retired a shard on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| A restore failed for good on every host that also had a validator of the retired shard | The host demanded that validator's nonce in the plan, which does not contact it | The restore skips it, and so does `mojave host` afterwards, since it has no state of the new generation |
| After that restore, a repeated payout file confirmed no row | It waited for the first block of each shard | Only a replay of entries returns credits in those blocks, so a restore by execution is skipped |
| `member status` reported the retired committee as unreachable, so `--wait` could not end | It listed every shard | It lists the live ones |
| `plan spread` was rejected as malformed during a drain | It chose the draining shard as a destination | It no longer does |

**Tests.** `network_with_an_added_and_a_retired_shard_is_copied_and_restored` in `crates/cli/tests/cli/deployment/archive/restores/shard_changes.rs`.
