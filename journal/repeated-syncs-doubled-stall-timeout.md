# After repeated state syncs, a validator waited minutes before the next

**Found by** the tester of the core.

**Symptom.** A validator had installed four snapshots without catching up. When a peer then stopped, it started no download for 131 s, and its shard certified nothing meanwhile. With a restart it took 7 s.

**Cause.** Each refused bucket doubles the wait before the next search, and only a catch-up resets it. The validator's own stall timer, and a search's wait for an idle shard, double too.

**Partial fix.** The [repetition](state-sync-repeated-during-moves.md) that led to it now needs syncs that each miss more than a lease keeps.

**Open.** The timers still double. That lets a slow copy or replay finish before the next snapshot replaces it, so a reset at each installation could prevent a catch-up under a long delay. No such reset was tested under one.

**Test.** `a_laggard_syncs_past_each_refused_bucket_after_the_same_timeout` is expected to fail.
