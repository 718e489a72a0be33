# A review of reconfiguration and the marketplace

Proposals, handovers, added shards, carts, controls, references and the draw were written at the same time. Independent tests on real processes found no loss.
Two model reviews then read the code, and ran nothing. They found what those tests could not: input that only a faulty validator produces, and combinations of features.
Paths are under `crates/`.

## Fixed at once

| Fault | Cause | Fix |
|---|---|---|
| One faulty validator stopped every restore at its first forged item | A bundle is valid under any record that it carries, and execution ignores a false one. The restore's list of dependencies did not, and waited for a block that never existed. | The executor lists the dependencies, with the predicate that it executes by |
| An added shard aborted on every replay | Its introduction raised ledger time but not the timer of order rates, and their difference underflowed. A clock lag of 200 ms reproduces it. | The introduction advances both |

The simulator missed both. Its faulty validators signed no record of their own, and no seed had reached the second combination.

## The other findings

Each was then reproduced in a deterministic test.

| Fault | Result |
|---|---|
| A restore counted every dependency on a retired shard as executed, and kept a credit without its debit | [Fixed](../bugs/restore-skipped-retired-shard.md), otherwise than the review proposed |
| Attestations were counted by index and survived a handover | [Fixed](../bugs/attestations-survived-handover.md) |
| Any key's approval was stored with an addition | [Fixed](../bugs/padded-approvals-filled-governance.md), by stripping them instead of refusing |
| A bundle of an unknown generation was valid only until a validator learned of a handover | [Fixed](../bugs/item-validity-depended-on-handovers.md) |
| Relayers followed `eligible` of bundles that execution had ignored | [Fixed](../bugs/forged-bundle-chose-relayers.md) |
| A shard could retire with cart timeouts pending | [Fixed](../bugs/retirement-dropped-cart-timeout.md) |
| A cart used only its first leg's window, a rejected cart renewed its grants, and `can_pay` omitted the quota of a unique reference | [Fixed](../bugs/rejected-orders-kept-their-exemption.md). The proposed fix for grants was not enough. |
| An escrow prevented a closure, and a closure missed escrow in transit | [Fixed](../bugs/escrow-prevented-closure.md) |
| A finished draw did not verify after `--as-new-network` | [Fixed](../bugs/draw-after-restore.md) |
| A restore to before a handover of shard 0 gives a draw a second seed | [Open](../bugs/draw-after-restore.md) |

The two reviews did not read the commands, the gateway, the indexer or the SDKs. They found nothing in the approval thresholds, the execution thread or the AVX2 verifier.

## A third review

It read state sync and certification across a handover, the two fixes of the first table, and the proof of a survivor's first checkpoint.

| Finding | Result |
|---|---|
| The keys of a retired shard could change the registry | [Fixed](../bugs/retired-shard-changed-registry.md) |
| A retired shard blocked restores and commands | [Fixed](../bugs/retired-shard-blocked-operations.md) |
| A host looked for the first checkpoint's proof in its blocks only if genesis is no checkpoint. A new member has no earlier checkpoint either, so on an idle shard it offered none. | It now always looks. No test covers the new member's case. |
| A member that has not passed a handover trusts f+1 members of the former committee for a snapshot | A [limit](../bugs/attestations-survived-handover.md) of the fault model |
| Such a member cannot use the new member as a source | [Open](../bugs/lagging-member-needs-former-member.md); a seed found it, and the reading did not |

It found nothing in certification or in the introduction's order rates. The simulator's faulty validators now sign records of their own, and a planted bug lowers the threshold of proposals.
