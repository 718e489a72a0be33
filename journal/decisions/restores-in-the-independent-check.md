# Restores in the independent check

## Problem

The [independent check](independent-check-of-0-2.md) had two restores, and neither ran in CI. The one without disks first waited for a rehearsal, so it could not see a backup that was behind its own reports.
It compared only heights, which cannot tell two chains apart, and it read none of the plan's lists. It took any error, even a timeout, for the refusal of a lost proof.

## Design

| Question | Choice | Alternative |
|---|---|---|
| What must a restore from the archive keep? | What an archiver has reported just before the failure. Each shard must reach its recovery height, unless the plan says that it depends on a lost block. | The documented 3 or 8 s would assert a speed. The run prints that time. |
| What stops a plan from blaming a dependency for everything? | A time before which every block of every shard was within the recovery heights. A block is certified after its requests were signed, so the record gives that time exactly. No answer from before it may be lost. | The reported lag gives a time too, but its age is unknown. It counts only with a margin of 30 s. |
| Which answers are of a second chain? | The gateway's verdict on one proof per block, for answers after the start from old disks. A wrong "kept" contradicts the final feed or the chain of headers, and a wrong "lost" is not declared. | Heights, or the time alone: an old disk can certify the same block again. |
| When is a loss declared? | The request is in the list, its block is named as one that no source has, or the block is beyond all known ones and the plan cannot rule that out. | |
| How much consent? | None at first, and then exactly the number that the refusal has named | A large number never tests the refusal. |
| A run of its own? | Yes. A lossy restore replaces the index, so the default run would lose the feed that it has read during its faults. | Three more steps at its end |

Between two restores, the check waits until the archive has a block of the new generation, since the manual does not bind the next plan before that. It then runs a fault under load, and destroys the disks without another wait.

## Planted errors

`test_restores.py` has 11, and the checks find each: three losses of durable blocks, two undeclared losses, an unlisted request in transit, an accepted lost proof, a lost outcome that stays, a resend that executes twice, and created money and tickets.

## Findings

| Symptom | Entry |
|---|---|
| The very first run could restore nothing, although the archivers had reported a recovery point | [First checkpoints](../bugs/first-checkpoints-formed-no-cut.md) |
| In two runs, a shard ended below its reported recovery point after a restart of all validators, and the plan named no lost dependency | [Dependent checkpoints](../bugs/recovery-point-counted-dependent-checkpoint.md) |

## Results

These runs used a build of `46cb0700`, which has both fixes. The machine's 32 cores had a load average of about 100 to 280 from other work.

```sh
MOJAVE_PROMISES_SEED=3 scripts/test-promises EXECUTABLE --schedule all-restores
```

| Schedule | Seed | Restores | Requests, at least | Lost answers, all declared | Longest loss | Duration | Violations |
|---|---|---|---|---|---|---|---|
| `restores` | 1 | 3 | 15,000 | 669 | 2.5 s | 246 s | None |
| `all-restores` | 3 | 7 | 37,000 | 4,566 | 8.9 s | 699 s | None |
| `all-restores` | 5 | 7 | 38,000 | 6,456 | 19.1 s | 711 s | None |
| `operations`, without its planted errors | 11 | 2 | 140,000 | 885 | 4.9 s | 1,314 s | None |

Both long losses came right after validators were killed. The 19.1 s followed a restart of all, after which none serves its earlier commits, so the backup has a gap until every shard has a new checkpoint.
Nothing was lost that the archivers had reported as restorable. The restores from f+1 disks lost nothing, and neither did those from one.

Not checked: committees above 4, S3, two stores, a restore on separate hosts, and one that undoes a proposal or a handover.

## Wrong guesses

- The check first required a plan to count every block of a second chain. With no disk left, no source has them, and the plan says only that it cannot rule out later blocks. That is what the manual promises, so the check now accepts it if every disk is lost.
- It required each shard to reach its recovery height unless a block depends on a lost one. A checkpoint can depend on one too, and the shard then falls back to an older checkpoint. The plan now says so, the check allows it, and the bound by time still holds.
- It required a divided cancellation in the list of requests in transit, which is for requests with a debit.
- The model had no rule for a recall or a release of seats whose event a restore has lost. The manual says `unknown_event`.
