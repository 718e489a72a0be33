# A snapshot ignored the lost end of a shard

- **Found by:** the tester of backup and restore.
- **Symptom:** `archive snapshot` exited with 0 at height 3 of 92 after another shard's newest segment was lost.
- **Cause:** A block that waited for a dependency was accepted as the end, since the archiver stores shards at different times.
- **Fix:** The snapshot must reach every block that was archived at its start. It waits 20 s for their dependencies, and then fails.
- **Cost:** Under load a snapshot waits for the archiver's next segments.
- **Test:** `snapshot_fails_if_a_block_depends_on_the_lost_end_of_another_shard`
