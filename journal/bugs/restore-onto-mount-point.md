# A restore failed where the data directory was a mount point

- **Found by:** the tester of backup and restore.
- **Symptom:** It failed after it had changed `genesis.json`. With a symbolic link, it put the new directory on another disk.
- **Cause:** It always renamed `data`.
- **Fix:** The new directory is built inside a mount point or link, before `genesis.json` changes, and the entries are exchanged one by one, the identity first out and last in.
- **Cost:** None.
- **Test:** `data_directory_on_another_disk_is_restored_on_that_disk`
