# A drill could not run an indexer

- **Found by:** a tester of the restore, a model.
- **Symptom:** In a drill the indexer exited with "gap in the log" and `archive verify` failed, so a drill had no statements and no `refund-event`.
- **Cause:** A copy's archive starts at its cut, and an index starts at block 1.
- **Fix:** The plan records the source's genesis and the location of its archive in the copy's archive. An indexer with `--archive` reads the blocks up to the cut there, under the source's keys, and the copy's
  first block links to them by its parent hash. `archive verify` starts after the cut. Only a network whose own `genesis.json` names that source accepts the record.
- **Options:** An index that starts at the cut would never serve holdings or refunds, and would wait forever for the origin of each receipt in transit. A copy of all blocks would take the time and the space of
  production's archive, and the copy accepts none of their signatures.
- **Remains:** The drill's archiver still reports the blocks before the cut as a gap.
- **Cost:** The drill's indexer needs read access to production's archive. The archive of a copy has one more object, `source`.
- **Test:** `drill_cannot_run_indexer.py`
