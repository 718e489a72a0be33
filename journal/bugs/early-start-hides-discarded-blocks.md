# A restore without a block hid the blocks after its cut

- **Found by:** the tester of restores and the archive.
- **Symptom:** Three hosts were restored from an incomplete archive, and one of them started. After the archive was completed, the repeated restore dropped 20 settled transfers
  with exit 0. Without that start it refused, but blamed a lost block of another shard, and the documented undo failed on a host that had lost its disk.
- **Cause:** A start record was taken as proof that the cut is final. The report then read the archive and the data directories only up to that cut.
- **Fix:** The report ignores the last restores as far as the archive has no block of them. Blocks after their cut count as discarded, and the command names the restore to undo.
  The undo also deletes `data`.
- **Cost:** A restore that follows one without an archived block needs consent again for the blocks that the first has discarded.
- **Test:** `restore_without_a_block_does_not_hide_the_blocks_after_its_cut`
