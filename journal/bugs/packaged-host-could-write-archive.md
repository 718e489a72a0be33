# Packaged validators had the archiver's write access

- **Found by:** the review of the promises, as a contradiction between two documents.
- **Symptom:** Validators are to have only read and list access to the archive. The packaged host could write to the default directory, read the archiver's credentials, and take its S3 keys from `/proc`.
- **Cause:** Both units have the user `mojave`. A separate option file hides nothing from a process of the same user.
- **Fix:** The host's unit mounts that directory read-only, hides the credentials, and runs in a user namespace, from which it cannot inspect the archiver. A separate user would have moved the default archive
  and the credentials of existing installations.
- **Cost:** The unit needs user namespaces. After a restore, its validators wait for the archiver to write the start record.
- **Test:** `test_every_unit_becomes_ready_and_stops_cleanly`, which applies those settings with `mount` and `unshare`, not with systemd
