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

## Measurements

In `aged-on-sale.toml` no move exceeded 252 KiB, and 16 wiped validators were back in 8 s. Over 25 minutes on separate machines the snapshot stayed under
200 MiB. `docs/performance.md` and `docs/scaling.md` have both runs. We had not expected 510 moves: cheap moves pass the planner's cost test, so it kept
refining the layout for 25 s.

## Mistakes

- Protocol 2 executes equal `Prove` items once per commit. A faulty author could have ordered one without its witness ahead of each honest one.
  A refusal for a missing witness now does not count as that execution.
- A test asserted that the store holds no sealed row. The in-memory store deletes only half of the expired rows, as compaction may, so the
  test now looks at what a snapshot contains.
