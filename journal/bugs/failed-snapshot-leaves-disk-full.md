# A failed snapshot left its disk full

- **Found by:** the tester of assumptions about libraries and services.
- **Symptom:** A snapshot that ran out of space left its replay beside the validators, which stayed out of consensus.
- **Cause:** A failed write of the state store ends the process without running destructors.
- **Fix:** A second process deletes the directory when the first has ended in any way, and holds the lock until then. Before each write, a snapshot also checks that the validators on its
  file system keep their reserve and a quarter of it more, and otherwise fails.
- **Cost:** Restores and snapshots need `/bin/sh` and `rm`. A snapshot from genesis beside validators derives the initial rows twice. A compaction larger than that margin can still use part of the reserve until the next write.
- **Tests:** `snapshot_that_dies_at_a_write_leaves_no_files`, `snapshot_stops_before_it_uses_the_disk_reserve_of_validators`
