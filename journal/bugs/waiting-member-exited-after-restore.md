# A member that waited across a restore exited in a loop

- **Found by:** a tester of reconfiguration, a model.
- **Symptom:** A new member that waited for its handover took no part in a restore. With the new `genesis.json` it exited at each start, until its data directory and genesis store were deleted.
- **Cause:** Both name the generation for which they were made, and every mismatch was taken for a host that has missed the restore with its old state.
- **Fix:** A directory of an earlier generation whose log has never had a record counts as a lost disk, and a genesis store of an earlier generation is built again.
  A directory that has run is still refused.
- **Cost:** None.
- **Test:** `waiting_member_exits_after_restore.py`
