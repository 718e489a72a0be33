# `plan spread` waited for all of `--timeout` and then used an outdated view

**Found by** the tester of the clients' fixes.

**Symptom.** Two validators of one shard were paused, and a bucket moved meanwhile. With `--timeout 90`, the plan was rejected as stale after 91 s.

**Cause.** The view was read before the statuses, for which [commands now wait](status-beside-one-host.md) up to the call timeout.

**Fix.** It reads the view after the statuses, and `--timeout` does not extend the wait for them beyond 30 s.

**Cost.** With `--timeout`, a shard whose quorum answers 30 s later than the nearest validator is omitted, with a warning.

**Test.** `spread_plans_from_the_view_after_its_wait_for_a_silent_shard`, `spread_does_not_await_a_silent_shard_for_an_unlimited_timeout`.
