# A plan discarded known blocks without consent

- **Found by:** three testers of the backup and its operation, all models.
- **Symptom:** With an unusable checkpoint, or an archive from before a handover or a proposal, the plan exited with 0 and reported no loss. A replaced member's or operator's key was valid again.
- **Cause:** Only segments, the survivors' last blocks and dependencies counted as known. Checkpoints, archived commits, and the handovers and proposals in `genesis.json` did not.
- **Fix:** Every certificate that the plan reads counts unless its block is kept, and so do the names of damaged checkpoints and commits. A proposal that the cut lacks counts as one block at
  least. The plan names each undone handover and proposal, and reports the new member as not restored.
- **Cost:** Some restores need `--max-discarded-blocks` that did not before. A fork counts with all its blocks instead of as one.
- **Test:** `blocks_of_a_checkpoint_without_its_rows_count_as_discarded`, `handover_that_the_archive_lacks_is_undone_only_with_consent`, `proposal_that_only_genesis_records_is_discarded_only_with_consent`
