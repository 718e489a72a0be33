# A shard was shown as retired before it was archived

- **Found by:** a tester of reconfiguration, a model.
- **Symptom:** While the archiver was down, `proposal show` said `retired`, upon which the manual stops the shard. Its validators had the only copies of its last blocks.
- **Cause:** The state came from the control shard alone, which knows nothing of the archive.
- **Fix:** The state is `archiving` until f+1 of the shard's validators report its last block as archived, and `silent` if too few answer.
- **First attempt:** It took silence for a shard that was stopped on purpose, and said `retired`. A second tester showed that with paused validators.
- **Cost:** `proposal show` asks each retired shard's validators for their status, so it waits for that call's deadline if their addresses drop packets.
- **Test:** `shard_is_retired_before_it_is_archived.py`
