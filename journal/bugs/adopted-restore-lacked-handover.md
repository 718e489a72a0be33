# An adopted restore lacked the uncertified handover at its cut

**Found by** a model's review of handovers, by reading.

**Symptom.** A cut can end with the last block of a committee that nobody has certified. The restored `genesis.json` then has that handover, and the next generation runs with the new members.
With an older file and `--archived-restores adopt`, the next plan had the former members for that generation.

**Cause.** The archive's record of a restore has no handovers, and its stored handovers need a certificate.

**Fix.** The plan reads the last block of each shard that an adopted restore names without a certificate, and takes the handover from it. No format changes, so archives of 0.2.0 gain too.

**Test.** `adopted_restore_has_the_uncertified_handover_at_its_cut` writes such an archive directly. No run of real processes has ended at that block.
