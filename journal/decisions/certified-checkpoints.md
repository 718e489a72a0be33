# Certified checkpoints

## Problem

A header covered a block's writes, but not the state. So a snapshot or a staged bucket counted only if f+1 validators sent the same one, and one survivor's disk proved nothing.

## Decisions

None of the alternatives was built or timed.

| Question | Choice | Alternative, and why not |
|---|---|---|
| How is a manifest proven? | Each page has the digest of the next | One digest of the whole lets a faulty source send any amount before it is found out. A Merkle tree needs paths, and nobody reads pages out of order. |
| Where is the proof stored? | In a local row of the next flush | A field of the flush record needs a new disk version. A table of its own adds a sorted run per checkpoint. |
| Who hashes? | f+1 validators at once, the others 2 to 4 s later if still needed | Hashing on all reads the state 2.5 times as often. It would also find every diverged disk, which this does not. |
| What if a validator computes another root? | It logs an error | A halt would let a harmless difference between rows stop 2f validators. |
| Which commits does a replay take from a log? | Those that the committer derives from signed records | A logged decision is only its owner's word. |
| Are verdicts stored? | No: a replay verifies each batch again | Validity depends only on the bytes. |
| Which offer does a sync take? | The newest of the peers with the fewest stalls | Waiting for f+1 equal ones needs a future checkpoint whenever peers lease different ones. |

Attestations are inputs, so those of one checkpoint could cause the next for ever. A commit that has only first attestations therefore counts as no input.

A bucket that is being staged at the activation has no root. The first checkpoint waits until it is live or aborted.

## What failed

- **The log did not reproduce every signed block.** The new invariant failed on seeds 146, 165 and 351 of the first 400. A commit waited for the log as of its prediction or decision,
  but one of its batches could be fetched later. It now also waits for its batches.
- **A validator that could not get one batch never synced**, since its peers had a later snapshot but no later checkpoint. A peer that is asked for an offer now orders `CheckpointNeeded`.
  A faulty validator can thus cause one checkpoint per snapshot. It could already have each snapshot scanned.
- **A validator that gets no batch at all stays behind by the commit with the attestations,** which follow the checkpoint. Its requests made an idle shard order 10 blocks in 10 minutes, until a [later fix](../bugs/lagging-validator-kept-idle-shard-busy.md). It catches up with its first batches.
- **One missing batch was enough for that, if it was a tick.** All ticks have the same bytes. The validator attested to the checkpoint that it had just installed, whose state lists it as pending. That commit took
  the snapshot that was due, so the next request for a checkpoint had to wait an interval for a tick, and other validators' ticks followed that checkpoint. The cycle repeated for ever. A validator no longer
  attests to a checkpoint whose proof it has. Peers also ordered a checkpoint only if they had a later snapshot, which an idle shard may never take; a later block now suffices.
  `validator_that_never_gets_some_batches_of_an_idle_shard_catches_up` covers both. A validator that gets no batch at all is cut off, and counts as one of the f.
- **A minimum of 16 rounds** made an almost idle shard order 24 blocks in a minute, where a test allows 20. It is now 48, which consensus keeps in any case.

- **A block waited only for the batches of its own commit.** On seed 354, a validator signed block 19 while its durable log led to block 15. A batch can be fetched after a later commit is predicted or decided,
  and that commit's position then precedes it. Requesting a sync hid the failure. We suspected proposals whose links count although they are not logged, and a signature that follows a certificate; a trace excluded the latter.
  Without that sync request the seed fails, and it passes once each commit's position is at least that of the previous one. That also shifts its timing, so the seed alone is no proof.
- **A snapshot was flushed before the log.** On seed 401, a validator with a new disk installed the checkpoint of round 93, executed to round 97 on its peers' certificates, flushed that state and crashed before its log was synced.
  The restart jumped to round 97, so the log lacked rounds 45 to 48, which a replay from the checkpoint needs, and the validator then signed block 80. The first guess was a release of the log during the download;
  a trace showed none. A flush now waits until its commit is durable. `snapshot_is_not_flushed_before_its_commit_is_durable` stalls one log and restarts that validator.
- **The snapshots that waited for the log counted as flushed.** A review of that fix found it. Execution did not pause for them, so a stalled log let their rows fill the memory, and a rollback could reopen the executor
  on a store that such a flush then changed. Both conditions now use one count. `execution_pauses_while_snapshots_wait_for_the_log` fails without it; no test forces the rollback.
  The review found no other write that outruns the log: an installed checkpoint needs no earlier commit, a stored proof of a root is self-contained, and seals and exports start from flushed snapshots.
- **A fetched reply can prove a vertex by the link of an author's second proposal, which is not logged.** That was found by reading, and no seed has shown it. A decided leader has logged links, so only a tentative block
  could lack its proof. A validator now predicts a block only once it has stored the votes or f+1 links of each leader. Logging that proposal could have displaced the certified one from replies, which have two per vertex.

## The prepare phase

A validator whose disk has a checkpoint needs neither the [prepare phase](../../docs/versions.md#the-prepare-phase) nor reports of uncertified blocks. Each validator decides that alone, since a block signature counts as a prepare signature.
The protocol version would be the wrong condition: no disk has a checkpoint just after an activation or a restore.

In the simulator, with 2 shards of 10, 2 of each stopped and a base delay of 20 ms, 200 sequential transfers between the shards took:

| Prepare phase | Median | p99 |
|---|---|---|
| On | 504 ms | 822 ms |
| **Off** | 418 ms | 708 ms |

## Slow links

A download of 480 chunks from nine sources ended at every rate that we tried. The table has its duplicates.

| Time per chunk | One queue | Nine equal shares |
|---|---|---|
| 0.1 s | 0% | 8% |
| 0.5 s | 12% | 12% |
| 2 s | 18% | 16% |
| 10 s | 27% | 23% |

Timing a request from its source's last reply was rejected on paper: a faulty source could then hold 32 chunks for 32 timeouts.

## Open

The cost of hashing, the longer log and the time of a sync with a large state were not measured. A sync now hashes all of its own rows, where it skipped unchanged tables, and replays
up to 512 MiB of log. It cannot read the archive, so one that outlasts its peers' leases is still repeated.

## The rules in release 0.2.0

1. A snapshot becomes a checkpoint once the inputs since the last one have half the size of the state, but at least that of 48 empty rounds and at most 512 MiB.
   The inputs are batches, staged buckets, and 1.5 KiB per validator and round. An [activation](../../docs/versions.md) or a restore forces one,
   and so does a peer whose execution has stalled after the last one.
2. The first f+1 eligible validators hash it in the background, and order an attestation of the root. The others start after 1 s per 10 MB of state, between 2 and 20 s, or up to twice that, if it is still needed.
3. At f+1 equal attestations, a block emits `CheckpointCertified`. No commit waits for that. If it does not happen, the next checkpoint follows after twice the inputs.
4. The next flush stores that block's certificate and events. Only then does the validator delete the previous checkpoint, with its log, staged buckets and blocks.

The attestation of a staged bucket has its root too, and the commit that reports `Ready` emits it as `BucketStaged`.

So a validator's disk alone reproduces every block that it has signed, for someone who trusts only genesis. `StoredInputs` reads its checkpoint and buckets, `LogReplay` derives
the commits from the signed records of its log, and `Replay` executes them. For that, a signature waits until the batches of its commit and of all earlier ones are durable. The [simulator](../../docs/simulator.md) checks this on synced bytes.

A peer that has later blocks but no later checkpoint orders one when it is asked for an offer, at most once per snapshot, so that a validator of an idle shard passes a batch that it cannot get.
If the peers lose the snapshot or the validator restarts, it continues with a newer one and keeps the rows that still match. If they refuse it and its own log has every commit, it executes the log instead.
