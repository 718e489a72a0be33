# A hold that ended during a long stop stopped all payments of its shard

**Found by** the tester of the clients' record.

**Symptom.** After a stop of 11 minutes, a saved transfer stayed `saved` through 95 s of resends, because another account of the recipient's shard had a hold of 5 minutes.
After a restart with fast clocks, such a shard settled nothing.

**Cause.** The [guard](expired-hold-after-stop.md) refused every request and bundle until a new id confirmed the clock. It could make no exception, since any executed entry ended it.

**Fix.** It passes what no such hold can affect: transfers and payouts of other accounts, and bundles that only deliver value. Only an item of another kind ends it, which the validator now decides from the commit's items.
So a rollback to a snapshot from after the stop no longer ends it either.

**Cost.** While it is active, admission reads the sender's reserves on the protocol thread. A validator whose clock is over 10 minutes fast at its start keeps the guard while its shard has only payments.
Other operations, and payments behind them in a channel, still [wait](capture-waits-after-stop.md) for a request with a current id.

**Tests.** `old_payments_settle_beside_a_hold_that_ended_during_a_long_stop`, `shard_that_started_with_fast_clocks_during_a_hold_settles_transfers`.
