# Open bugs as expected failures

**Problem.** Only 6 of 29 known issues had a test, one entry was listed although it was fixed, and most bugs that testers (models) had found were not listed at all. Their scripts showed those bugs on real processes, but nothing ran them.

**Choice.** `scripts/test-bugs` runs copies of the scripts, and the README lists the bugs.

| Option | Why it was chosen or not |
|---|---|
| Rewrite each script as a Rust test with `#[should_panic]` | Not tried. Many need the Python SDK or PostgreSQL, and a rewrite can lose the trigger. |
| Accept any exit code of 1 | A failed set-up would pass for the bug. Each script therefore names a pattern for its verdict. That caught a script of `member approve` whose verdict quoted the wrong process. |
| Keep the patterns in one table | Every fix would edit the same file, so the pattern is a line of the script. |
| Repeat a script until it shows its bug | That hides a race instead of removing it. |

**Determinism.** A wait that must succeed has a timeout of 300 s. A short timeout remains only where its expiry is the bug. The files are on a tmpfs, since no script tests durability. Three races became fixed orders of events:

| Bug | The race | The fixed order |
|---|---|---|
| A corrected cart gets `hold_not_found` | 17 to 19 of 20 retries | The seller's shard is paused until the second cart is saved. |
| Empty statements during `pg_restore` | A reader during 12 parallel restores | A restore that stops before one table |
| A `VACUUM` stops the indexer | A slowed `VACUUM` must outlast the indexer's timeout | A transaction holds the same lock. |

**What failed.**

- The false `broken_chain` after a retirement did not show in its one run, so it has no test.
- The first copy of the restore nonce's script passed: its second process failed before it reached the nonce, presumably on the metrics port.
- Polling a seat map every 0.2 s kept the gateway's copy fresh, so that script never saw an old one.
- A record retention of 10 s lets a stall expire a script's requests, and the shards retired as fast with the default. That was a wrong guess: a slower run sealed a record first, and its shard did not retire. The one script with requests on a retiring shard has 90 s.
- With 16 workers on one core, 370 instead of all 400 orders passed the missing order rate, so that pattern takes any count from 100.

**Measured.** On release 0.2.0 and a shared machine with 32 cores and a load average of 50 to 130, 39 scripts showed their bugs in 139 s on 4 cores with 8 workers, and in 259 s on one core with 12. Each passed without its trigger.
