# Some tests checked less than the documents said

**Found by** a model's comparison of the tests with the documents. The product is unchanged.

| Gap | Now |
|---|---|
| The simulator bounds the log's age with a lease of 32 KiB | `default_lease_retains_one_gibibyte_of_the_log` checks the default. |
| It bounds the heap with caches of 4 MiB | `crates/simulator/tests/default_caches.rs` overfills each cache at its default size, and measures its heap. |
| The uplink test passed by the choice of its seed | It [runs 15 seeds](../decisions/congestion.md#streaming-on-a-full-link). |
| The checkout test passed if no confirmation won its race | `checkouts_pass_while_expiry_races_confirmation_across_a_move` requires a settled one. |
| The independent check accepted a feed entry without sale amounts | It requires them. |
| That check rarely reaches a rollback | It still does. `tentative_block_is_rolled_back_if_its_round_yields_no_commit` and the test after it force one in the simulator. |
| The test of the alerts' metrics skipped two names | `test_every_metric_in_the_rules_exists` expands their patterns. |

A simulated run keeps the small limits, because it is too short to fill the default ones, and would then miss a leak of their size.

| Cache | Budget, MiB | Measured heap, MiB | Test's limit, MiB |
|---|---|---|---|
| Accounts | 256 | 262 | 288 |
| Records | 192 | 194 | 216 |
| Other rows | 64 | 65 | 72 |
| Undo log | 32 | 38 | 40 |

The budgets count entries and not spare capacity, so the full caches take 559 MiB instead of 544. Records with ids from the last 2 s or the future may take twice their budget, which no test covers.
