# The independent check of release 0.2.0

## Problem

The authors of protocol 5 had extended [the independent check](independent-check.md) themselves. A model that wrote none of the code compared its rules with the manual, and found no difference for carts,
controls, references, the draw and order rates. But the check had no proposal, partition, overload, added or retired shard, restore or committee above 4, and read no period, list of balances, availability, holding or listing.

## Design

| Question | Choice | Alternative |
|---|---|---|
| What runs in CI? | The new reads, a partition and a change of the fee, which add about 12 s of faults | The schedule `operations` takes 10 minutes or more |
| How does a shard retire within a run? | A retention of 180 s in that schedule | With 24 hours it never does |
| Which fee applies to a sale? | All shards must change it in one epoch. Headers give the epochs, and each sale narrows the bounds. | Accepting either fee would pass a shard that misses the proposal |
| What may a restore lose? | Nothing with f+1 disks. Without any, nothing from before a successful rehearsal. Lost answers leave the record, their proofs must fail, and their requests are resent. | A bound in seconds would assert a speed |
| How is availability judged? | As a read that began `max_age_ms` earlier | |

## Promises

| Promise | Check |
|---|---|
| Saved never reverts; one order per shard | `check_saved_never_reverts`, `check_recovery_point` |
| One owner; money and tickets are conserved, also across added and retired shards | `check_conservation`, and `mojave audit` after each fault |
| Nothing is dropped or applied twice, across moves, resends, overload and expiry | `check_single_outcome`, `check_payout_slots`, `check_payout_files` |
| Commits continue with f faults, partitions and handovers | Each fault waits for new certificates from every shard that has a quorum |
| Reads are linearizable, and availability is as fresh as requested | `check_linearizability`, `check_lookups` |
| Purchases, carts, controls, references, order rates and admission by a draw follow their rules | `check_execution`, `check_purchases`, `check_references` |
| A proposal needs its approvals, and reaches a shard that was down | `change_fee`, `check_execution` |
| Periods and past balances are final; all balances add up; holdings and listings are right | `check_periods`, `check_balance_lists`, `check_holdings`, `check_statements` |
| Checkpoints and commits reproduce the archived blocks, and no object changes | `rehearse_restore`, `check_archive` |
| Proofs verify after handovers and restores, and altered or lost ones do not | `verify_sampled_proofs`, and the command and the SDK offline |

## Results

One machine with 32 cores, shared with other work. The runs of 4 used the release build of `6b970cb4`. The run of 10 used a build from before the last fixes.

```sh
MOJAVE_PROMISES_SEED=12 scripts/test-promises EXECUTABLE
MOJAVE_PROMISES_SEED=11 scripts/test-promises EXECUTABLE --schedule operations -k 'not corruption'
MOJAVE_PROMISES_SEED=3 scripts/test-promises EXECUTABLE --committee-size 10 -k 'not corruption'
```

| Run | Requests | Answers | Entries | Reads | Look-ups | Periods | Changes of an account's shard | Violations |
|---|---|---|---|---|---|---|---|---|
| Default, 20 faults | 37,229 | 90,378 | 76,945 | 18,772 | 8,417 | 314 | 1,022 | None. All 44 planted errors were found. |
| `operations`, 23 steps | 97,414 | 230,696 | 200,720 | 45,443 | 18,139 | 578 | 2,402 | None, but for the open bug below |
| 10 validators, 3 faulty | 41,397 | 107,020 | 82,610 | 12,741 | 5,281 | 253 | 689 | None |

The restore from f+1 disks lost nothing. The one without any disk lost 878 answers of the last 5 s, during part of which the archivers were stopped on purpose.

An earlier observation, that a tenth of the requests waited 13 to 33 s during handovers, did not recur. Transfers that are resent at once took at most 4.5 s during the handovers of eight runs.
Other requests of this workload do wait minutes, in the recorder's own queue or for a rotated key, so only those transfers are timed.

## Findings

| Symptom | State |
|---|---|
| After a retirement, a restore failed on every host that still had the retired shard's key | Fixed |
| After that restore, a repeated payout file never confirmed its paid rows | Fixed |
| After a retirement, `member replace` waited for its whole timeout | Fixed |
| One silent validator and a move left the archive [unrestorable for minutes](../bugs/silent-validator-delayed-staged-bucket.md) | Fixed, except for a holder that sends only the first page |
| Two members that misbehaved in turn slowed a shard from 60 to 4 blocks/s for 50 s after their repair | Fixed. The median transfer in those faults fell from 1.5 to 0.1 s. |
| A gateway cannot verify a retired shard's proof from before a restore. `mojave verify --archive` can. | Open, with a test that is expected to fail |
| A new index without `--archive` waits for a retired shard forever, and logs no cause | Open, without a test |
| An archiver that restarts itself for an added shard may log a panic of a thread, and continues | Open, without a test |

## Wrong guesses

- The slow rehearsal was first reported as a replay without an end height. Its progress lines showed retries at one block, which led to the staged bucket.
- The check first took `archive verify` as the proof that a block survives a restore, and so reported lost payments. That command reads no inputs. After all validators were killed during a move,
  the last 4 s of verified blocks were not yet restorable, which is within the documented 8 s. The check now runs a rehearsal. Nobody else has reviewed that change.
- Two more assertions failed on the last record of `operations`, and passed on it once corrected. One altered a proof's path, which the command replaces. The other required the code `overloaded`,
  but that flood ended in 11,752 timeouts and no refusal by a gateway.
- Three validators died of SIGHUP in one run. They were paused when the shell that had started the run ended, which orphans their process group.

## Not checked

- Clock faults, the expiry of holds, escrow, scans, grants, resale caps that change, automatic order rates, and the fairness of a draw.
- Proposals for keys, addresses and the registrar; drills; the planner under a hot shard; committees of 10 under `operations`.
- Bounded memory and recovery time (promises 9 and 10), power loss, and delay. Partitions drop frames inside the validators, and clients reach both sides.
- PostgreSQL, S3, two archives and the TypeScript SDK.
- The rollback of a tentative block, which occurred once in nine runs.
