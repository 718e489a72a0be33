# The backup could stop while every check passed

Testers of the backup and of the limits, both models, stopped the archiving of inputs in four ways. `/ready`, the alerts and `archive verify` passed each time, and only a restore showed the loss.
`archive verify` also skipped retired shards, whose only copy is the archive, and added shards that its `genesis.json` lacked. The archiver did not scrub retired ones.

Nothing computed how far the archive could be restored, and the tasks that store inputs had no timeout.

The archiver now derives a [recovery point](../decisions/recovery-point.md) per shard, and exports it with its lag. Above a minute it is not ready, and `BackupBehind` fires.
`archive verify` reads the inputs back, takes the shards from the ledger, and checks a retired one up to its last height without its validators. The archiver scrubs such a shard, and fills its gaps and its missing commits.

The tests are in `crates/archive/tests/archiver/recovery_point.rs`, and `archive_of_an_added_and_of_a_retired_shard_is_verified_and_repaired` in the tests of `mojave`.

`archive verify` now reads a checkpoint and up to 1 GiB of commits per shard, and fails for an archive that has all blocks but cannot restore them. The archiver asks each validator for its status twice a second.
