# A restore read segments that may be offline

- **Found by:** a tester of the backup, a model.
- **Symptom:** With the segments before the last checkpoint in an offline storage class, the rehearsal passed and the plan failed.
- **Cause:** The tree of headers started at the last stored one before the checkpoint, up to 255 blocks earlier. The rehearsal built no tree.
- **Fix:** It starts at the newest stored tree of the kept chain, and the rehearsal builds it too. Elsewhere the plan takes an offline segment as one that shows no hash.
- **Cost:** The rehearsal keeps the replayed headers in memory.
- **Test:** `restore_needs_no_segment_before_the_newest_stored_tree_of_its_chain`
