# Review of the tests that were changed after failures

A model that made none of these changes compared each test with its earlier form.

## Weakened before 0.2.0

| Commit | Change | Now |
|---|---|---|
| `aa95f20c` | A rehearsal ran before the loss of every disk | Removed. What precedes a successful `archive verify` must be kept again, and [another step](restores-in-the-independent-check.md) waits for nothing. |
| | The schedule's last rehearsal was removed | Restored |
| | A retired shard's proofs left the sample | Restored, since gateways now get their paths |
| | The model accepted `not_authorized` and `hold_not_found` for a missing account | Kept. The pages on controls and sales give exactly those codes, and the model requires them. |
| `e82bf948` | The flood no longer had to cause `overloaded` | Required again |
| | No bit was flipped in a proof's path | Each sampled path gets one. The SDK must refuse it, and so must the command without an archive. |
| `173b9181` | Every indexer got `--archive` after a retirement | Only a new index gets it, as the manual requires. The existing one must restart without it. |
| `ddc7befa` | An idle shard no longer had to stay idle | The assertion is back unchanged, with [its fix](../bugs/lagging-validator-kept-idle-shard-busy.md). |
| `3040ea9d` | One early allocation in 20 sales sufficed | Every buyer on the other shard must get its seats early. The test takes the quorum from the buyers' shard after the orders are saved, so no delivery can win the race. |

## Replaced since

| Commit | Test | Verdict |
|---|---|---|
| `c25e1c5d` | The first size of a hot shard's limit | As strict, since it is an equality. But `slower_commits_do_not_keep_the_limit_at_its_least_size` had come to require growth by one slot, instead of a doubling. It requires the doubling again. |
| `792422f6` | Datagrams between IPv4 and dual-stack listeners | As strict. Only the choice of the port has changed. |
| `bc50c1b5` | The guide of protocol 4 runs without its `until_ms` | Weaker on purpose: the SDKs now refuse an end that is an hour ahead, and the changelog has the upgrade step. The rest of that guide runs unchanged. |

The tests that changed with the later fixes, up to `886fc3f6`, were compared by reading.

| Test | Verdict |
|---|---|
| `indexer_exits_after_added_shard`, `new_credential_stops_archiver`, `snapshot_read_exceeds_statement_timeout` | They wait for progress instead of watching for an exit for 120 to 200 s. That is stricter on the outcome, but an exit long after the refusal would now go unseen. The last one's control ends at once. |
| `added_shard_exits_gateway_with_bad_renewal`, `tree_starts_after_a_gap_and_its_paths_survive_a_later_repair` | Stricter: no connection may be refused, and the path must verify. |
| `records_unsealed_after_clock_correction` | The same 8 volumes, without a limit of 40 s, which asserted a speed |
| `account_that_leaves_a_shard_that_is_two_days_ahead_can_send_a_request` | The certificate's time is now bounded by the source's own, which gains under protocol 6. The inherited time is still exact. |
| The SDKs' tests of added shards | Stricter. They still cover a repeated signature and a former committee, and now refuse mere approvals. |
| The planner's tests with a shard that is down | Two now use a running shard that completes no move or sends no report, with the same assertions. New tests require that a stopped shard gets no bucket. |

## The recovery fence across a handover

It had no test, and random seeds did not notice its removal, because a peer's reply nearly always shows a wiped member its own signature. The two new tests in the simulator's `handovers` drop all of the member's proposals and votes in the new committee before the wipe.

| Fence removed | `wiped_member_keeps_its_recovery_fence_across_a_handover` | The same with a crash at the switch |
|---|---|---|
| Nowhere | Passes | Passes |
| At the switch of a running member | Signs two vertices | Signs two vertices |
| At a start between the two committees | Passes | Signs two vertices |

## The tests of the restore before protocol 5

Nine scenarios run under both procedures. Those of losses, consent, damaged directories and the lists have counterparts in `by_execution`, `lost_blocks`, `finality` and `data_directories`, compared by name.
The others test nonces, snapshots, or payouts of protocols 3 and 4. A store that is slow or unreadable had no counterpart, and `failing_store` now has it. It passed on unchanged code.
