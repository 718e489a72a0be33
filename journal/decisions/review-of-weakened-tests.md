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
| `3040ea9d` | One early allocation in 20 sales sufficed | Every buyer on the other shard must get its seats early. The test takes the quorum from the buyers' shard after the orders are saved, so no delivery can win the race. |

## Replaced since

| Commit | Test | Verdict |
|---|---|---|
| `c25e1c5d` | The first size of a hot shard's limit | As strict, since it is an equality. But `slower_commits_do_not_keep_the_limit_at_its_least_size` had come to require growth by one slot, instead of a doubling. It requires the doubling again. |
| `792422f6` | Datagrams between IPv4 and dual-stack listeners | As strict. Only the choice of the port has changed. |
| `bc50c1b5` | The guide of protocol 4 runs without its `until_ms` | Weaker on purpose: the SDKs now refuse an end that is an hour ahead, and the changelog has the upgrade step. The rest of that guide runs unchanged. |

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
