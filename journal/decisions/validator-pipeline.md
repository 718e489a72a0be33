# One protocol thread, shared verification and relay

These decisions were made from the estimates below before any code ran. The rejected options were not built.

## One thread for consensus and execution

160 validators share 32 cores, and waking a thread costs about 40 µs, as much as 30 transfers cost to execute. A thread each for
the network, consensus and execution would add two wake-ups to every message. One committee at 250,000 transfers/s leaves 4 µs per
transfer on a single thread, and execution takes 0.9 to 1.4 µs. So one thread owns all state, and only blocking or large work leaves it as a
job. The simulator runs that same state machine, with jobs as events.

The price is that a long block delays votes. A turn therefore starts no further commit after 4,096 items.

## Who verifies signatures

| Option | Verifications per request | Verdict |
|---|---|---|
| Every validator | 10 | At 6 to 9 µs each, more than all other work per request |
| Voters verify before they vote | 7 or more | Also puts verification in every round trip |
| A signed attestation in the vote | 4 | Ties consensus to the payload, and a vote can be late |
| **An unsigned attestation, used locally** | **4** | Chosen |

Validity is a pure function of the item, so skipping the check is a local optimization and nobody has to prove it to a third party.
The connection already authenticates the attester. Consensus does not know about it.

Two mistakes:

- A validator first trusted any batch whose author was itself. The simulator's first 30 seeds found that a validator which forges
  items then diverges from its committee. An honest validator was not affected, but the shortcut had no gain and was removed.
- Each batch first had a batch verification of its own. In the on-sale a batch has about 40 signatures, so the three batches that a
  validator attests to in a round then shared one. That was wrong too. From 48 to 192 signatures the cost is flat at 6 µs each, and the
  wait for the third batch put all the work in front of the votes. Each batch is now verified on arrival.

Verifying only f+1 of a relayed certificate's signatures would save about 3% of the CPU, and one honest signature does prove a block final.
We rejected it. Reads are linearizable because f+1 honest validators have executed a certified block, so a client could have seen its
transfer settle and then read the sender's old balance.

Signatures are still the largest item in the on-sale's profile: 29% of the protocol threads' time.

## Who relays

Rotating both ends over all validators would open up to 100 connections per pair of shards, each with a cold handshake. Validator i
instead sends to validator i of the other shard, so it needs one connection per shard, dialed at the start, and the pair still rotates
with every block.

Sending every segment to two proposers would double the receipts in the log and the certificates to verify, so the second only holds it.

The first version gave the backup role to the next index. The workloads make the two lowest indexes withhold, as one failed rack would, so
a tenth of the segments lost both copies until eligibility caught up. They then waited for a pull after 3T, by the same two validators
first, and T itself grew during the stall. The backup now comes from the other half of the committee.

Commit `41726ed` also pulled a gap after 1.5T, halved the time between turns, let one sample raise T by 3% at most, and scored every absent
leader of a round with the first skipped one. That helped on one machine. But on 40 machines with real loss, both runs with it ended in
congestion collapse, and none of three without it ([many-machines.md](many-machines.md)). We did not find which part is to blame, so all four are reverted.

## What a review found

An independent reading of the first version found seven faults that the simulator had not:

| Fault | Fix |
|---|---|
| A recovering validator reported its height while commits were still waiting, which allows a stale read | It also needs an empty commit queue |
| A 512 KiB batch of one-byte items decoded to over 100 MB | At most 4,096 items per batch |
| One read could hold 256 scans | Queries have weights |
| One reconnecting client could fill the watch table | A reserve for light clients; watches end with their connection |
| The planner could displace the operator's plans | A queue per key |
| Invalid bundles, pulls and certificate requests cost their sender nothing | Rate limits per peer |
| Anyone could make a request look refused by ordering another body under its key | A refusal goes only to those who sent the same signature |

## The rules in release 0.2.0

A round waits for its slowest validator, so proposals and votes go first. While one waits for its log sync, certification waits too, for
at most 10 ms and only if at most one commit is pending. A turn of the event loop that finds such a message durable only sends it, with
the block signature and the verdicts that are ready.

| Work | After a commit of up to 1,024 entries | After a larger one |
|---|---|---|
| Executing the tentative block | During the sync of the proposal | After the proposal has left |
| Verifying the small batches of peers | During the sync of the vote | After the vote has left |

A light round thus needs two writes to each peer. Verified requests and bundles are sent ahead of the vertex once they reach 24 KiB or 192 requests, unless the round has lasted two retry timeouts.

A commit with at least 128 KiB of batches is executed by a job on its own thread, which borrows the executor. Meanwhile the protocol thread votes, proposes, verifies and
reads its sockets, so no round waits for a block. It defers client messages and the other inputs that need the state, up to 32 MiB, and then waits for the job. It also waits if a proposal needs a
witness or a held bundle. Nothing waits for a log sync after such a commit.

A validator that lacks a batch's verdicts at the commit first waits for half its commit time from the arrival of the batch, and at least 50 ms. For a large batch it is at least 150 ms, or 900 ms while its own
verification jobs are queued. The same covers the certificates in relayed bundles.

A validator with a backlog of 8 commits asks its peers for verdicts on whole ranges. Each reports, per author, the heights since that author's last invalid batch,
or since its own start or state sync. They count like other verdicts, but only for decided commits, so a validator that catches up verifies almost no signature.

A validator that executes nothing for 10 s, although it has commits waiting or f+1 peers report newer ones, asks its peers
for a newer snapshot, whatever it is waiting for. That time doubles with each such stall until the validator has caught up.
During the download it collects a certificate of every 32nd new block, so that its replay does not depend on the peers' archives.
It does the same for waiting commits once execution has paused, with up to 128 requests open.

[channels.md](../../docs/channels.md) describes segments and bundles. T is the validator's moving average of the time from
proposal to commit, between 30 ms and 1 s.

1. The segments that a block sends to one shard are divided into as many **parts** as both shards have eligible validators in common. If only f+1 of a committee are eligible,
   all its members count. Each part has a primary and a backup relayer, which rotate every 128 ms of ledger time. Each pushes to the validator with its own index on the destination.
2. The primary pushes its part when it signs the block, and every validator sends its signature to that recipient, which assembles the certificate and
   proposes the bundle. That saves one delay, and applies to a block's 16 busiest channels. On the others the primary waits for the certificate, as the backup always does.
   The backup's recipient proposes the bundle after T if it has seen its segments in no batch, and after 3T if they are still not executed. Both waits also last a number
   of its own vertices, so that slow rounds do not fill with copies.
3. If a channel has a gap for 3T, or a segment stays unacknowledged for 6T, validators take turns, 2T apart, to exchange
   their progress with a validator of the other shard, a different one each time. Each side answers with the segments or
   the acknowledgement that the other lacks. A busy shard asks for segments only after 4 rounds without a new one, and then each
   of its validators asks at most f+1 distinct validators per n rounds.

A validator accepts a push only from its own index, and one answer per pull. It proposes a bundle without the segments that
are executed or that it has just proposed. It splits an answer into up to 16 bundles around the segments in its early window, so one answer
fills every gap. An answer whose start is proposed already ends with the last gap. It drops a bundle that fits in no batch or
that precedes the newest [restore](../../docs/restore.md), since proposing one would hold back other copies of its segments.

A watch is registered when it arrives. Only a **late watch**, whose entry is certified already, and one whose record must be read from the disk
also wait in the [query queue](../../docs/validator.md#budgets), so a backlog of those delays no new request. A late watch is answered from the last 64 blocks, or else
by ordering a proof. One that is answered while it waits, for example by a proof that another validator has ordered, costs nothing more.

A watch, or a read that waits for its height, lasts until both 10 s and 64 blocks have passed, so it outlives any network
delay. On a connection that has reached its limit it lasts 10 s.

A height stays readable for about 5 s. A more distant client sends `ReadFrom`, which is answered at a run of future heights;
see [clients](../../docs/clients.md#reads). A validator reports its height only after it has replayed every durable decision.
