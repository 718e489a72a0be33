# A network whose archiver started late could not be restored

- **Found by:** the tester of admitted bugs.
- **Symptom:** After validators had deleted block 1, no snapshot could be made, and a restore recovered nothing.
- **Cause:** Every replay started at genesis, or at a snapshot that a replay had made.
- **Fix:** Validators serve their snapshots to an archiver's credential. `archive snapshot` takes each chunk from f+1 equal replies, and the sealed records from verified volumes.
  It accepts the shards' snapshots only if their channel counters match and no move is under way. Validators order empty blocks until an idle shard has taken one.
- **Cost:** With several shards, clients must pause once, for up to two snapshot intervals. Each member sends the whole state.
- **Rejected:** Rolling staggered snapshots forward to a common cut would need no pause. But a receipt that its sender has already dropped would have to be rebuilt from its entry,
  which lacks the slot of a payout.
- **Defects of the first version:** The command had no log, so it never said that clients may continue, and its request to pause them appeared only in the throttled
  progress line. It also waited 120 s for a snapshot that validators had dropped before its first read. It now chooses a newer one after 5 s.
- **Test:** `late_archive_restores_balances_moves_and_sealed_and_late_records_from_a_snapshot_of_the_validators`,
  `snapshot_of_the_validators_waits_for_a_cut_without_receipts_in_transit`
