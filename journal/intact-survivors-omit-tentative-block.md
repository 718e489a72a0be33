# A restore ruled out a loss although its survivors had signed a later block

- **Found by:** the tester of restores and the archive.
- **Symptom:** Two of four validators were cut off after they had signed a tentative block. The others certified it and lost their disks. The restore reported two intact
  directories and no later block, and 8 to 14 settled transfers were lost.
- **Cause:** It counted only decided commits, but a validator signs a block before its decision.
- **Fix:** A directory whose last proposal follows undecided payload is not intact. Reads after a restart use the same rule.
- **Cost:** After a stop under load, a restore more often cannot rule out a loss.
- **Open:** The block is still lost, since no survivor has its certificate. The manual had promised no loss with f+1 survivors.
- **Test:** `directory_that_may_have_signed_an_undecided_block_is_not_intact`
