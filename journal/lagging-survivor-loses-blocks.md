# A restore loses settled blocks if one of f+1 survivors is far behind

- **Found by:** the tester of recovery.
- **Symptom:** One of four validators was stopped for 80 s under load. Two others were then cut off from the third and from the archiver, and lost their disks. The restore lost 4 to 8 settled
  transfers, although two correct validators had kept their disks and ran in step 1.
- **Cause:** A block without a certificate is kept if f+1 survivors have executed it. The validator that was stopped cannot: its peer has deleted the log that it needs, and a snapshot counts only if f+1 peers offer it.
- **Test:** `certified_block_is_stored_although_one_of_two_survivors_is_behind_the_log`, which is expected to fail.
