# A restore ignored a data directory whose key file was missing

- **Found by:** the tester of restores and the archive, as a lead.
- **Symptom:** The restore exited with 0 without reading that directory, so its unarchived blocks did not count as discarded.
- **Cause:** It listed a host's validators by their key files.
- **Fix:** It fails, and names the key file to put back.
- **Cost:** None.
- **Test:** `data_directory_without_its_key_file_is_not_skipped`
