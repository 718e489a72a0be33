# The dashboard reported missing money after a restore

**Found by** the tester of backup and restore.

**Symptom.** At the first start after a restore, `/v1/overview` said for about a second that money was not conserved.

**Cause.** A shard's first new block resets its totals of sent and received value. The gateway added that header to another shard's header from before the restore.

**Fix.** `conservation` is null while the headers are of different generations.

**Cost.** None.

**Test.** `totals_of_different_generations_are_not_added`.
