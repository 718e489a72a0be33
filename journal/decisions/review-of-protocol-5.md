# A review of reconfiguration and the marketplace

Proposals, handovers, added shards, carts, controls, references and the draw were written at the same time. Independent tests on real processes found no loss.
Two model reviews then read the code, and ran nothing. They found what those tests could not: input that only a faulty validator produces, and combinations of features.
Paths are under `crates/`.

## Fixed

| Fault | Cause | Fix |
|---|---|---|
| One faulty validator stopped every restore at its first forged item | A bundle is valid under any record that it carries, and execution ignores a false one. The restore's list of dependencies did not, and waited for a block that never existed. | The executor lists the dependencies, with the predicate that it executes by |
| An added shard aborted on every replay | Its introduction raised ledger time but not the timer of order rates, and their difference underflowed. A clock lag of 200 ms reproduces it. | The introduction advances both |

The simulator missed both. Its faulty validators sign no record of their own, and no seed has reached the second combination.

## Open

None of these has been reproduced.

| Fault | Where | Proposed fix |
|---|---|---|
| A restore counts every dependency on a retired shard as executed, and so loses those that pass through it. A forwarded credit can be lost or duplicated. | `recovery/src/planner.rs` | Skip such a dependency only in a shard that has executed the retirement. Refusing the cut would leave no way to restore. |
| Attestations are counted by index and survive a handover, so the faults of two committees can total f+1 | `execution/src/executor/committees.rs` | Remove the replaced indexes from each tally |
| Any key's approval is stored with an addition, so three padded ones fill the governance | `types/src/proposal_check.rs` | Refuse approvals that no requirement counts |
| A bundle of an unknown generation is valid only until a validator learns of a handover | `types/src/committee.rs` | Decide by the first term alone |
| Relayers follow `eligible` of bundles that execution has ignored | `validator/src/relay/mod.rs` | Observe only those under the registry's record |
| With a retention below 20 s, a shard can retire with cart timeouts pending | `execution/src/executor/retirement.rs` | Wait for them |
| A cart uses only its first leg's window | `validator/src/clients/submissions.rs` | Charge each leg's channel |
| A rejected cart renews its grants, so a bot with a frozen issuer of its own repeats it outside the order rate | `ledger/src/carts/legs.rs` | No new grant if the seller's check has failed |
| `can_pay` omits the quota of a unique reference, so a rejected confirmation keeps its exemption | `ledger/src/requests.rs` | Check that quota too |
| An escrow prevents a closure for as long as its issuer likes, and a closure misses escrow in transit | `ledger/src/controls.rs` | Not designed |
| A finished draw does not verify after `--as-new-network`, and a restore to before a handover of shard 0 gives a draw a second seed | `types/src/draw.rs` | Not designed |

The reviews did not read the commands, the gateway, the indexer, the SDKs, or state sync and certification across a handover.
They found nothing in the approval thresholds, the execution thread or the AVX2 verifier.
