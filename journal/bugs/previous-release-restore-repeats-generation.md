# A generation that the previous release had restored could be repeated

- **Found by:** the tester of restores and the archive.
- **Symptom:** The release with protocol 3 restored a network, whose hosts then ran this release without an archiver. A second restore with the original `genesis.json` was generation 1 again, and the proof of a lost payment verified.
- **Cause:** A validator wrote the start record only if it had to wait for it, which those of such a restore do not.
- **Fix:** Every restored validator with an archive writes the record in the background, and so does the archiver at its start for such a restore.
- **Cost:** A few reads of the archive at each start.
- **Limit:** Those validators still do not wait, because a network of that release may have no archiver any more. If none may write to the archive and no archiver has started since, nothing records the generation.
  A second restore with the original `genesis.json` and no disks then has the inputs of the first, so [no fix is possible](second-restore-repeats-generation.md). `generation_is_not_repeated_with_an_archive_that_lacks_its_start_record` is expected to fail.
- **Test:** `generation_that_the_release_with_protocol_3_has_restored_is_not_repeated`

Superseded by [committee records](../decisions/committee-records.md).
