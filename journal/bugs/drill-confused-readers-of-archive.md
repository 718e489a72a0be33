# A drill confused three readers of the archive

**Found by** a tester of the restore and by the author of the restore, both models. These were known issues.

| Symptom | Cause | Fix |
|---|---|---|
| After a drill with production's keys and archive, `indexer --archive` read nothing directly, and exited where validators lacked the blocks. | The archive has a restore that its genesis lacks, as it would with an outdated file. | It then ignores that restore, and takes only blocks up to a header that the validators show in its own generation. That costs a quorum read per page. |
| The rehearsal and the plan of a copy that had not started offered the state of genesis. | They undid the restore that had made the copy. | They fail, and say to start the copy or to repeat the drill. |
| A copy's archiver reported its source's blocks as lost. | The scrubber began at block 1. | It begins after the copied blocks, as `archive verify` does. |

Restoring an unstarted copy from its own archive was not built. It needs the source's committees for the replay and the copy's for the result, and the copy has nothing that repeating the drill does not give.

**Tests.** `drill_ends_direct_reads_of_indexer.py` and `unstarted_copy_restores_genesis.py` in `tests/bugs/scripts`.
