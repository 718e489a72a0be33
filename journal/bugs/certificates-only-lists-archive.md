# Validators listed the archive for each new block

Admitted in the journal, and then measured by a tester.

**Symptom.** With `--archive-certificates-only` on 2 of 4 validators and an indexer, the archive got 48 listings per second and shard, at 10 transfers/s.

**Cause.** Such a validator looked for every requested block in the archive, including the newest, which cannot be there yet.

**Fix.** With an archive, it serves the recent blocks that it holds in memory for proofs.

**Cost.** None.

**Test.** `archive::validator_that_keeps_only_certificates_serves_new_blocks_without_the_archive` in `mojave-validator`.
