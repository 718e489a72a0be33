# A start that failed deleted the restore nonce

**Found by** a tester, a model, on real processes.

**Symptom.** A second validator on a locked data directory failed, as it should, but the restore then refused the host's nonce.

**Cause.** The validator deleted the nonce before it opened the directory.

**Fix.** It deletes the nonce once the directory is open, which is still before it signs anything.

**Test.** `tests/bugs/scripts/failed_start_deletes_restore_nonce.py`.
