# A restore skipped a snapshot after three 503 answers

- **Found by:** the tester of assumptions about libraries and services.
- **Symptom:** The restore replayed from genesis instead, and advised discarding the ledger. Three such answers also failed an upload.
- **Cause:** Only reads of blocks were retried, and every error of a snapshot counted as damage.
- **Fix:** Restores and snapshots retry every operation of the store. A snapshot is skipped only if it is damaged or of another format; any other error ends the command.
- **Cost:** A store that is down ends the command 7.5 s later.
- **Test:** `snapshot_that_the_store_fails_to_transfer_is_retried_and_never_skipped`
