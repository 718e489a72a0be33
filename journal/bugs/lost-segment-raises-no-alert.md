# A lost segment raised no alert

- **Found by:** the tester of admitted bugs.
- **Symptom:** A segment that was deleted after validators had dropped its blocks went unnoticed, although a restore then lost every later block. A failing daily snapshot raised no alert either.
- **Cause:** The archiver checked only volumes, and validators only the blocks that they still had.
- **Fix:** The archiver lists and reads old segments continuously, and exports the newest missing block and the newest snapshot. Three alerts use them.
- **Cost:** Per shard and minute, up to 3 listings and 24 reads.
- **Test:** `lost_segment_is_reported_until_it_is_stored_again`, `newest_snapshot_is_reported_with_the_age_of_the_next_block`, `test_segment_that_is_lost_after_its_second_read`
