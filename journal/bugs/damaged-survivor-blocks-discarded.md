# A restore ignored the blocks of a damaged data directory

- **Found by:** the tester of backup and restore.
- **Symptom:** With one state table missing, a restore discarded 155 blocks of its own host and reported 0.
- **Cause:** A directory that did not open counted as absent.
- **Fix:** The stored blocks are read by themselves, and their headers give their generation.
- **Cost:** None.
- **Test:** `blocks_in_a_damaged_data_directory_are_not_discarded_without_consent`
