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
