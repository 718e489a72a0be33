# An undone restore left blocks without signatures in the archive

- **Found by:** a tester of the backup, a model.
- **Symptom:** After the documented undo, `archive verify` failed for good with "a certificate needs exactly 3 signatures, got 0".
- **Cause:** The plan stored the blocks that it had kept without a certificate as an ordinary segment, and the archiver resumed after it.
- **Fix:** They get the `.uncertified-` names, which count only for a reader whose `genesis.json` names the block. Such segments of release 0.2.0 stay readable as before.
- **Cost:** One object per such block.
- **Test:** `blocks_without_a_certificate_count_only_with_the_genesis_that_names_them`
