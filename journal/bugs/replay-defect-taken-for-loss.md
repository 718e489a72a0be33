# A replay that stopped by a defect was taken for a consistent cut

- **Found by:** the tester of the operator's tools.
- **Symptom:** With a complete archive, `archive snapshot` exited with 0 far below its end, and a restore said that another shard had lost a block.
- **Cause:** Any block whose dependencies the replay did not see counted as depending on a lost one.
- **Fix:** A snapshot fails unless it reaches every archived block. Both commands name a defect of the replay if every shard has its next block, or if a next block applies a receipt that the
  replay has emitted with other contents. Any other defect still looks like the lost end of an idle shard, which only `archive verify` can rule out.
- **Cost:** None.
- **Test:** `stop_is_unexplained_if_no_shard_lacks_a_block_or_a_receipt_differs`, `snapshot_fails_if_a_block_depends_on_the_lost_end_of_another_shard`
