# Certificates, signatures and the CPU cost of a round

## Problem

160 validators share 32 cores at 18 rounds per second, which leaves about 1.5 ms of CPU per validator and round for
consensus. At n = 10, a plain certified DAG signs 10 votes per round, verifies 90, and puts 70 signatures into each
proposal. Measured one at a time, the coin's operations add 91 us for a share, 86 us to verify each of nine, and 94 us to
combine them.

## Options for proving a vertex certified

These were compared by counting and by argument. Only the last was built.

| Option | Cost |
|---|---|
| Each proposal carries its parents' certificates | About 4.5 kB per proposal with single votes, and several times that with bundles. Under loss, each 1,500 bytes are another chance to stall the stream. |
| Links are a bit mask, and missing certificates are fetched | 4 bytes of links. But one lost vote costs a round trip, and catching up needs 7 signatures for each old vertex, kept on disk. |
| **Links carry digests, and f+1 strong links prove a vertex** | 330 bytes of links. The next round makes up for a lost vote, and catching up verifies one signature per vertex. |

The choice has two consequences that we nearly missed:

- A voter must not ignore a link below its floor, although the committer does. Others infer that every link of a certified
  vertex is certified, so an unchecked link could plant a false digest in a validator that lags. Weak links are limited to 32
  rounds and the floor trails by 48, so current vertices always pass.
- A validator may know a round's quorum without holding any certificate, so it cannot show certificates to a peer that
  recovers. The recovery fence uses "f+1 validators signed in round H" instead, which every way of knowing provides.

Votes and links in a fetched reply are counted apart from those in the DAG. Otherwise an equivocator's first message, which
occupies the entry, could keep a valid certificate from ever reaching its threshold.

## Signatures and shares

- One signature covers all votes of a round. Proposals wait for each other for at most 4 ms, and not at all once the last
  expected one is there. Without faults that gives exactly 2.00 log syncs and 27 messages per validator and round.
- Votes come over authenticated connections, so they are counted unverified. Only the bundles that complete a quorum are
  verified, in one batch.
- Share proofs carry their commitments instead of the challenge. That costs 32 bytes, and lets one multiscalar multiplication
  check a whole round. Shares of certified vertices are not checked at all, which makes catching up cheap.
- The coin is n! times the usual element, so every Lagrange coefficient is a short integer.

We measured only the total. The simulated committee of 10 took 1.83 s of CPU for 10 s of rounds, about 1.0 ms per validator
and round. That includes the test harness and one late author, whose vertices need a third bundle. The machine (AMD Zen 5
with AVX-512 IFMA) had a load average of 160 at the time. The largest items in the profile were Ed25519 batch verification and
the square roots of Ristretto decompression, three per share. The latter were 12%.

Not tried: one combined proof of `P + rho * S = s * (G + rho * H)`, which saves a point per share. It is not the published
scheme, and the gain is a few percent.

## Readiness after a lost disk

Simulator seed 39920 replaced four disks in turn while no block was decided (rounds 65 to 70). Each validator reported ready
once it could sign, although it might still lack batches of certified, uncommitted vertices. Afterwards rounds and decisions
continued, but no validator could execute the next block. The first guess, a deadlock of the fence, was wrong.

A validator is now ready only when its log has every certified, uncommitted vertex below `min_round` with its batches. Later
rounds are excluded: the lost log has no vote for them, and under load one of their batches is often in transit.

Instrumentation confirmed the cause: all four validators lacked the batch of vertex (68, 3), and the first three had reported
ready with batches missing. Three versions of a `Cluster` test (one withheld batch, one wipe) passed without the fix too, and
were not kept.

That fix was incomplete. An author can collect votes and reveal the certificate later, so a validator cannot know which
vertices carry its lost votes. The rule is now that the floor must have passed `min_round`: every such vertex is then executed
or can never be committed. The recovering validator keeps an idle committee's rounds running until then. That is about 50
rounds more per lost disk, and it replaced the scan of the DAG. We rejected voting only for vertices whose ancestors' batches
are stored, because it would put a batch fetch on the path of every round.

The regression test hides a certificate while all its voters are wiped. With the earlier rule that scenario alone did not halt the
shard, and we did not find out why, so the test also asserts the round at which the first voter reports ready.
