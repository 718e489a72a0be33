# The plan refused the manual's empty archive

- **Found by:** a tester of the restore, a model.
- **Symptom:** The manual said "use an empty archive" to keep the disks' chain, and the plan answered "no archiver of network ... has written to it".
- **Cause:** The manual left out a step. The refusal is right, since an unmounted archive looks the same, and would restore an older state.
- **Fix:** The manual says that an archiver must have started there once. The code is unchanged.
- **Cost:** None.
- **Test:** `restore_from_disks_into_new_archive.py` follows those steps. It guards them, and does not fail on the earlier code.
