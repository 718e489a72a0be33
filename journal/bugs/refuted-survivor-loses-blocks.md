# A restore lost settled blocks if a survivor waited to roll back

- **Found by:** the tester of recovery, as a lead. A test confirmed it.
- **Symptom:** One of f+1 survivors had executed a tentative block that was not decided, and the block before it had lost its certificate too. That survivor reported no later block to the archiver, so a restore lost those.
- **Cause:** A rollback waited until all decided blocks were certified, which never happens without a quorum.
- **Fix:** Once certification has stalled for 5 s, the rollback starts from the last flushed snapshot anyway. No block is published during its replay, since a flush could put the store ahead of the executor.
- **Cost:** None.
- **Test:** `survivor_whose_tentative_block_was_refuted_executes_the_later_blocks_without_a_certificate`
