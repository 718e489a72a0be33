# An unmounted archive read as the end of the ledger

- **Found by:** the tester of assumptions about libraries and services.
- **Symptom:** A restore whose archive was unmounted during the replay kept only the blocks read so far, and exited with 0.
- **Cause:** The marker that tells an archive from an empty directory was read only at the start.
- **Fix:** Each answer that implies a missing block or snapshot reads the marker afterwards. After the replay, a restore checks again that no block can follow its cut.
- **Cost:** One more read per such answer.
- **Test:** `unmounted_archive_shows_no_absence`
