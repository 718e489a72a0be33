# An account that leaves a shard that is a day ahead can use no id

**Found by** the tester of moves, channels and sealed records.

**Symptom.** Current ids are `outcome_unknown`, and later ones `id_in_future`.

**Cause.** The bucket inherits the watermark, but the limit on future ids follows the new shard's ledger time.

**Not fixed.** No fix has been tried. That limit and the clients' id clocks could follow the account's time.

**Test.** `account_that_leaves_a_shard_that_is_two_days_ahead_can_send_a_request` is expected to fail.
