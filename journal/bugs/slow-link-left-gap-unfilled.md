# Over a slow link, the archiver filled no gap

**Found by** the tester of the archiver's fixes.

**Symptom.** At 2 Mbit/s, no repair stored the blocks that both survivors had, and none logged a failure. Step 1 of the restore ended, and it could only discard them.

**Cause.** A page of 1 MiB had to arrive within 3 s.

**Fix.** The wait continues while bytes of the reply arrive, for up to 120 s, and logs a warning every 3 s.

**Cost.** A faulty validator that sends slowly delays a shard's repairs, volumes or uncertified blocks by up to 120 s per request. A full page needs 70 kbit/s.

**Test.** `page_of_blocks_is_awaited_while_its_bytes_arrive`.
