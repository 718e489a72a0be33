# A failed snapshot left its disk full

- **Found by:** the tester of assumptions about libraries and services.
- **Symptom:** A snapshot that ran out of space left its replay beside the validators, which stayed out of consensus.
- **Cause:** A failed write of the state store ends the process without running destructors.
- **Fix:** A second process deletes the directory when the first has ended in any way, and holds the lock until then.
- **Cost:** Restores and snapshots need `/bin/sh` and `rm`. The validators of that host still lack the space while the snapshot runs.
- **Test:** `snapshot_that_dies_at_a_write_leaves_no_files`
