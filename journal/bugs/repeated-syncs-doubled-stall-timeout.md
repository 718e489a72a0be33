# After repeated state syncs, a validator waited minutes before the next

**Found by** the tester of the core.

**Symptom.** A validator had installed four snapshots without catching up. When a peer then stopped, it started no download for 131 s, and its shard certified nothing meanwhile. With a restart it took 7 s.

**Cause.** Each refused bucket doubles the wait before the next search, and only a catch-up resets it. The validator's own stall timer, and a search's wait for an idle shard, double too.

**Partial fix.** The [repetition](state-sync-repeated-during-moves.md) that led to it now needs syncs that each miss more than a lease keeps.

**Fix.** The doubling lets a slow copy finish before the next snapshot replaces it, so a reset at each installation could prevent a catch-up under a long delay. But 2f+1 members have attested to a required bucket.
Once 2f peers refuse it, one of those has deleted it, and a longer wait protects nothing. Such a stall now waits the base timeout, and doubles no later one.

**Test.** `a_laggard_syncs_past_each_refused_bucket_after_the_same_timeout`.
