# Which tests release 0.2.0 removed, and what replaces them

## Problem

The redesigns of protocol 5 delete mechanisms, and their tests with them. A deleted test can also hide behavior that should have stayed.
Since `0979c1c`, 148 of 1,804 test names had disappeared and 372 were new. A model that wrote none of the changes compared each removed test with the design and with the new tests.

Line counts were a poor guide: `model.py` and `uncertified_blocks.rs` lost few lines, yet the second stopped testing the newest protocol. Listing the test names of both commits found every case.

## Verdicts

| File | Removed or changed | Verdict |
|---|---|---|
| indexer `following.rs` | 16 tests of the order around a skipped gap | Removed on purpose. An index now stops and names the blocks, and its order needs no clock; both are tested. **Missing:** a stopped shard delays no independent block. Added. |
| indexer `gap_answers.rs` | All 11 | Replaced by `gaps.rs`, which checks every period and balance around a gap for a refusal or the exact value |
| indexer `forks.rs` | 13 tests of detecting a copied SQLite file | Replaced by `backups.rs`. Copying a file over an index is now unsupported. |
| indexer `books.rs` | Sale amounts, distant times, the backfill | Replaced by `facts.rs` and the watermark's test, which are stricter. **Missing:** a sale is refused during the migration. Added. |
| indexer `holdings.rs` | 3 tests of completeness after a gap | Replaced: holdings are always refused after one |
| indexer `migration.rs` | The feed is no longer compared during a failed migration | Accepted: it is refused then, and compared afterwards with five times the entries |
| cli `tour.rs` | 13 tests of refunds with a gap or by a scan of the ledger | 12 are replaced by `refund_needs_a_current_index` and `gaps.rs`. **Missing:** a refund needs no unrelated shard, which the manual still promises. Restored, with a current index. |
| cli `restores/generations.rs` | An expected failure: a lost payment's proof verifies | Replaced by `manifests.rs`, where it must not |
| simulator `clock_steps.rs` | Serving with fast clocks, the guard's release, two expected failures | Replaced by `clock_confirmation.rs`: refusal, holds kept, service after the correction. Four tests now report the clock first, as the design requires. |
| simulator `ended_holds.rs` | Four expected failures now pass; six places report the clock | As strict or stricter |
| validator `uncertified_blocks.rs` | The whole file now runs protocol 4 | Accepted: protocol 5 has no prepare phase. `restore_plans.rs` and the simulator's replay of durable bytes test its replacement. |
| consensus `ledger_time.rs` | Following clients' time; the bound on decoded batches | Replaced by signing nothing until the correction. A voter decodes nothing now. |
| execution `reserves.rs` | Two tests of `has_hold_end_by`; three recalls of one seat became three seats | Replaced by the test of an overdue read, and by the refusal of a second recall |
| gateway `index_lag.rs` | Answers after a gap | Replaced by the watermark's test. The refusals after a gap are tested in the indexer, but no longer through HTTP. |
| `tests/independent/model.py` | Refactored for carts | No rule is weaker. The check of a sale's amounts became stricter. |
| the audit's `tests.rs` | 36 tests of the search for receipts | Replaced by tests of channel cursors. **Missing:** any with tickets, a moving bucket or a parked receipt. Two added. |
| execution `clock_jumps.rs`, cli `activation.rs`, two Python SDK tests | Six expected failures became tests of a stated limit | Accepted: each asserts the documented behavior |
| planner `steps.rs` | A step is planned after 750 to 1,000 ms instead of at most 500 | Weaker on purpose, since one report no longer decides. A new test requires that. |
| execution `controls.rs`, `order_rates.rs`; simulator `handovers.rs` | Closing with an escrow, a frozen issuer's grant, a new member counts as synced | As strict |

The CSV reader's, the send queue's and the gateway window's tests were compared by name only. The five added tests pass on unchanged code, and none was seen to fail.

## Earlier reproduction scripts

Earlier reviews left 118 scripts outside the repository, one per bug. They ran on the build from before the fixes of [the review of protocol 5](review-of-protocol-5.md). None showed a new bug.

| Result | Scripts |
|---|---|
| Pass unchanged | 79 |
| Pass after an adaptation that keeps the expected value: a restore has a plan, a real network's services need a credential, an archive exists only after its first write, revoking the planner needs an option | 30 |
| The trigger is gone: `--skip-gaps`, snapshots by a signer, and the restore of a single host | 5 |
| Not run, since they need builds of older releases | 3 |
| Fails under protocol 2, as expected | 1 |

Five more scripts and three workloads measure speed under overload. They were not run, because the machine was saturated.
