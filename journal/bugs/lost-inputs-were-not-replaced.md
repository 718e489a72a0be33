# A store that lost objects got its blocks back, but not its inputs

Testers of the backup and of the public interfaces, both models, emptied the archive's location, or removed its last 10 s of objects. The archiver repaired the blocks, and `archive verify` passed. A rehearsal restored 0 of 593 blocks, or 65 of 384.

Validators read blocks back, but nobody did that for inputs until an hour had passed. After an emptied location, the archiver also kept what it had cached of checkpoints, handovers and volumes.

The archiver now restarts itself when the marker is gone. It reads each input back after its write, lists the checkpoint and the commits that a restore needs every 30 s, and reads all of them after a repair of blocks. Any loss lowers the recovery point, and causes a new checkpoint.

`lost_commits_are_replaced_by_a_checkpoint_although_no_block_is_lost` and `archiver_starts_again_once_its_location_is_empty` in `crates/archive/tests/archiver/recovery_point.rs` test it.

It costs one read per input, and two or three listings per shard every 30 s. The loss of a single chunk is still found only by the hourly read, or by `archive verify`.

The first form of this fix silenced `ArchiveRepaired`, since the restarted archiver stored the blocks like those of a new archive. `test_location_that_becomes_empty` found that. It now counts its first segment as repaired.
