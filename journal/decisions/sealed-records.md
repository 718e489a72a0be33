# Sealing old request records

## The problem

With the default retention of 24 hours, records are 45 GB per validator at 60,000 requests/s, beside 0.12 GB of accounts. Every
move, state sync and compaction carried them. After 3.6 hours of load, moving the promoter's buckets took 88 s, and a wiped
validator never rejoined. The benchmark hid this by keeping records for two minutes.

## Options

Only the first was built, so the others have estimates and no measurements.

| Option | Why, or why not |
|---|---|
| Volumes under a Merkle root, with witnesses | Chosen. Execution needs no old byte, so volumes can lie anywhere, an archive included. |
| Post-copy: old records follow a bucket slowly | No proofs, but a plan of 100 buckets would copy 18 GB to ten validators during the sale. |
| A shorter retention | It breaks the promise that a resend is safe for a day. |

## Decisions

**Validators attest to the root; execution does not compute it.** A shard seals about 560,000 records at a time. Scanning and hashing
them on the protocol thread would stall it for an estimated 0.2 s. The attestations also prove that f+1 honest validators have the volume on
disk before the records are dropped, which a root computed in execution would not.

**Freezing instead of pinning a snapshot.** Exports pin a checkpoint, and need `ExportLost` for validators that sync past it. Frozen
rows are the same in every later snapshot, so any validator can build the volume from its live store. Two things could still remove such
rows, and both are held back while a seal is pending: the expiry watermark, and the deletion of a bucket that has moved away.
Restarting the seal at each handoff was simpler, but continuous moves would have starved it.

**One volume per shard and seal, not per bucket.** That is 1,150 files per day instead of 295,000, and one attestation per seal. Each bucket
has a row of 61 bytes per seal, 18 MB per validator and day with 16 shards, which moves like any other row. Sending those roots in the handoff
would have put 6 MB on the channels at the cut of a large plan.

**Watermarks per partition.** The first plan reused the store's one watermark. It fails when a bucket arrives on a shard that has sealed further
than its source: the watermark would have to fall, and rows that some validators had already compacted away would be live again.

**Age is counted in snapshot intervals with blocks.** By ledger time alone, the first snapshot after a ten-minute outage would freeze the ids of the
whole client backlog, and send it down the slow path with 2.5 kB of witness each.

**Late requests are limited per account, not per bucket.** With a limit per bucket, one account could block its neighbors' late requests for a day.
Late records are not sealed again: at 60 late first submissions per second they add about 50 MB per validator and day.

**Execution does no scan for a witness.** The witness names its range, so the check is one point read. A scan costs a seek in each of up to 56
sorted runs, and a faulty author could have ordered thousands per batch.

**Validators keep their volumes.** They first deleted a volume once the archive had it. That made the archive the only copy and put it on
the path of a resend: a store that ignored ranges broke every old resend, a manifest with a damaged part counted as a copy, and
a read of sealed ids caused 191 requests to the store. Reading back more carefully would have fixed each case and left the kind. The
price is disk space, an estimated 45 GB per validator at 60,000 requests/s.

**A check rebuilds the file.** Verifying pages against the root misses the keys and digests in the lowest index nodes, which only a look-up
follows. Rejecting a node for them would also reject pages that a repair could save. So a check feeds the verified pages to the writer, and compares its
output with the file. An unchecked volume counts as missing: a quick check of sizes would have reported a disk with a flipped bit as a copy.

**Inspections have no deadline.** A periodic timer would keep every simulated validator busy for ever. They run with the first poll of each second, and the
process polls at least that often.

**The own index is one more source of a repair.** It stands for the damaged file and then the archive. So one loop covers released volumes, and two copies
that are damaged in different nodes still give a whole one.

**A look-up asks one peer at a time, the one with the fewest unanswered requests.** Asking all after 200 ms multiplied the load just when peers were slow. We wanted no
timeout at all, but a silent peer would then hold the open look-ups for good.

**Sealed ids are paced by rounds.** Their cost is the witness in a vertex, so the fair queue releases 64 per round, and at any rate while consensus is idle. Holding
a slot until the commit is more exact, but every refusal path would have had to release it. Answering repeats from a recent block removes the multiplication by retries.

**A full disk pauses a validator.** Refusing requests is not enough, since it still executes those of its peers. Ignoring peers is a partition, which the
protocol already tolerates. While it refuses, it orders a tick per snapshot interval: otherwise ledger time would stand still, and no volume would expire.

**A stale seal is abandoned after half of the retention period.** Waiting until all its ids have expired would let the next seal hold the
watermark for a whole period. Late records are counted in a row of their bucket, because the released encoding of a handoff has no field for them.

## Measurements

In `aged-on-sale.toml` no move exceeded 252 KiB, and 16 wiped validators were back in 8 s. Over 25 minutes on separate machines the snapshot stayed under
200 MiB. [earlier-measurements.md](earlier-measurements.md) has both runs. We had not expected 510 moves: cheap moves pass the planner's cost test, so it kept
refining the layout for 25 s.

Eight validator processes, an emulated round trip of 50 ms, and a machine that other work overloaded; one run:

| Case | Result |
|---|---|
| Four hosts upgrade in turn at 500 transfers/s, with four released volumes of 2 to 6 MB | Each is intact after 1.9 to 3.6 s. All 22,500 transfers settle, the slowest in 1.1 s. |
| 1,000 old resends at once, with the archive deleted | 0.54 to 0.75 s; 1.2 to 1.4 s after the bucket has moved |
| The volumes of three hosts are truncated, deleted and altered while they run | All are reported after 1.2 s, and repaired after 3.7 s. |
| A file system of 600 MB fills under 4,000 transfers/s, is filled further by hand, and is then enlarged | All warn, refuse, pause and resume. None exits, and all 180,000 transfers settle. |

One shard with all 4,096 buckets at 8,000 records/s shows what a seal costs the protocol thread. Each value is the lowest of four validators, since other work preempted them.

| Step | Time | It grows with |
|---|---|---|
| Start | 0.4 to 0.5 ms | Buckets |
| The row of seals, at each snapshot | 0.5 to 0.7 ms | Buckets |
| End | 3.0 to 3.4 ms | Buckets |
| Evicting cached records, after each flush | 0.7 to 2.6 ms | Records per snapshot interval |

The scan runs on the bulk thread, in steps of 3.7 ms at the median, and compaction drops the sealed rows. A shard of 16 has a sixteenth of the buckets, so we changed nothing.

## Mistakes

- After a full disk was freed, the client sent nothing for 30 s. Its refused submissions had used up a credit that only answers repay, and its probes paid off
  that debt before sending anything. Probes in an outage now need no credit, and the backlog settled within 6 s.
- Protocol 2 executes equal `Prove` items once per commit. A faulty author could have ordered one without its witness ahead of each honest one.
  A refusal for a missing witness now does not count as that execution.
- A test asserted that the store holds no sealed row. The in-memory store deletes only half of the expired rows, as compaction may, so the
  test now looks at what a snapshot contains.

## The rules in release 0.2.0

The state thus holds 90 to 165 s of records. Every snapshot from the start to the end has the same frozen rows, so a validator
that restarts or syncs in between builds the same volume. Idle time does not count toward the five intervals, so ids that
clients queued during an outage stay unfrozen for at least a minute after it. A bucket without unsealed records gets no row.

A handoff carries the bucket's frozen and sealed times. Its volumes stay with the shards that sealed them. From protocol 3, a busy bucket
leaves all but its last seconds of records on the source, as a [residue](../../docs/moves.md#what-a-move-copies) that gets a seal of its own. If a bucket leaves during a
seal, the source keeps its rows until the end, and the new owner seals again those that it has received.

1. A validator that gets a submission, a watch or a record read for a sealed id reads the page from its own disk. Without the
   volume, it asks the validators of the sealing shard one at a time, first the one with the fewest unanswered requests, and the
   next after a refusal or 400 ms. It never reads the archive for this.
2. It orders the witness right before the request or the proof. For a read it only verifies the witness. While one of the
   last 64 blocks has the outcome, a further resend gets that proof and orders nothing.
3. Execution looks for a **late record** first, and then checks the witness against the bucket's root. It replays the record, or
   executes the request if there is none.

At the end of a seal, f+1 honest validators have its volume. Every validator of the shard keeps it until all its ids have expired.
The new owner of a bucket expires ids by its own ledger time. So from protocol 4, once a bucket has left, the volumes also stay for as many snapshots in distinct intervals as the
retention period has intervals. A clock jump counts as one, and a quiet shard keeps no more volumes than a busy one.
The [archive](../../docs/archive.md) is a backup.
