# A large `plan spread` was rejected beside one unrelated move

**Found by** the tester of the last fixes.

**Symptom.** With 128 or more routes, the verdict was `oversized` and nothing moved.

**Cause.** Each plan had `max_concurrent_moves` routes, but the moves in progress count toward that limit too.

**Fix.** Each plan, and the preview, subtracts the moves in progress. So does `plan submit`, unless `--no-wait` is given.

**Cost.** One more read of the control view per plan. A plan is still rejected if other moves use the whole limit, or start between that read and its verdict.

**Test.** `spread_subtracts_unrelated_moves_from_the_concurrency_limit`.
