# The archiver skipped blocks that validators had, and never fetched them

**Found by** the tester of the fixes to backup and restore.

**Symptom.** The store had lost segments that a snapshot covered, and the archiver started 15 s before hosts without `--archive`. It left a gap. With a damaged snapshot, a restore from f+1 survivors then lost 20 settled transfers.

**Cause.** The [fix for a gap with one survivor](archiver-stalled-at-gap-without-quorum.md) took 10 s without a block for a gap, even if no validator was reachable. Repairs fetched only the heights that backlogs named.

**Fix.** That timeout runs only while a validator is reachable. Each gap is [retried](restarted-archiver-does-not-retry-gap.md), which that entry describes with its cost.

**Tests.** `no_block_is_skipped_while_no_validator_answers`, `skipped_blocks_are_stored_once_a_validator_has_them`.
