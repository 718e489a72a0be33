# What a client costs

## Problem

On the on-sale the load generator, which is the real client, took 60 to 74 µs per request: 3.5 to 4.4 of the machine's 32 cores.
Its profile had about a third in the kernel, 29% in Ed25519, a tenth in TLS, and the rest in bookkeeping, mostly cache misses.

Six threads each had a connection to all 160 validators, and chose the next validator for every message. A 2 ms turn had about 40
messages for 160 connections, so nearly every submission and watch was a `send`, a TLS record and a TCP segment of its own, for the
client and again for the validator.

## Steps

16 shards of 10, 30 million wallets, 60,000 requests/s for 12 s, a 50 ms round trip and 0.5% loss, on an otherwise idle machine.
**One run each.** The first met a disk stall and had 258,000 resends; another run of that version took 69 µs.

| Change, added to the rows above | µs per request |
|---|---|
| None | 74 |
| One Merkle proof per reply; signing in batches with a table of 84 MB | 71 |
| Three threads instead of six; turns of 4 ms instead of 2 | 49 |
| A turn's messages for one shard go to one validator | 35 |
| Signing eight at a time with AVX-512 IFMA; [pings](client-retries.md#pings) | 28 |
| Looking up all calls of a reply before handling the first, so that the cache misses overlap | 26 |

The kernel's share fell from about 22 µs to 4.7. By calculation the client's writes fell from about 105,000 to 12,000 per second, and
the replies halved with the threads. The validators' total did not move outside its noise (358 to 400 µs), because rounds fill whatever
CPU is free; their part was not measured by itself.

## Signing

`SecretKey` costs a base point multiplication and a field inversion to derive a key, and the same again to sign. Two thirds of the
senders are not among the cached keys.

| Option | Signer's share, µs per request | Verdict |
|---|---|---|
| `SecretKey`, one at a time | 20 | Kept for real wallets |
| One inversion per turn, and 15 additions from a table of 84 MB | 13 | We expected 6. The table's cache and TLB misses cost 5 µs, and a serial field multiplication takes 29 ns on a busy core. |
| **Eight lanes, 64 additions from a table of 123 kB** | About 5 | Chosen. A multiplication with compression takes 1.06 µs in batches of 80, and 1.59 µs in batches of 8. The table look-up is one permutation. |
| 22 additions from a table of 7.5 MB | Not measured | The fallback without IFMA |
| Consecutive nonces | | Rejected: one addition per signature, but not the work that a wallet does |

Keys and signatures equal those of `SecretKey` bit for bit, which a test checks. Genesis uses the same code, and fell from 11 to 3.7 s.

## Proofs

A reply had a full path, about 320 bytes, for each entry of about 120. It now has the siblings that the client cannot compute. The
client rebuilds each path, so `OutcomeProof` and the SDKs are unchanged. Size matters for latency too: each 1,500 bytes of a reply has a
0.5% chance of a retransmission. For that reason watches still rotate over the committee, although one validator per shard would need
fewer siblings and certificates.

## Wrong guesses

- **Certificates** were a suspect. The threads already shared a cache, and verification is about 1% of the profile.
- **The first two changes looked like the large ones** and gained almost nothing alone. With 20 requests per turn and system calls between
  them, the code ran from cold caches. Fewer, larger turns made everything cheaper, not only the kernel.

## What was left

Of the 26 µs, about 4.7 are the kernel, 3.3 the curve, 3.3 hashing, and most of the rest cache misses on calls, spread over many functions.

## Many shards

At 94 shards the generators' machines spent about 150 µs per request. We suspected certificates and Merkle paths, since a client then has
few entries in each block. 940 validators do not fit on one machine, so `crates/testbed/examples/mock_shards.rs` stands in for them: real
TLS, certificates and proofs, a block per 70 ms padded to 2,800 entries (500 at 16 shards), and no consensus. All figures are for Zen 5.

| Before any change | Process, µs per request | Kernel part | TCP segments per request |
|---|---|---|---|
| 16 shards, 60,000/s on 3 threads, turns of 4 ms | 24 | 4.7 | 0.5 |
| 94 shards, 28,000/s on 2 threads, 100 ms | 22 | 3.2 | 0.6 |
| The same with 4 ms | 56 | 17 | 3.3 |

**The guess was wrong.** At an equal number of segments, 94 shards cost what 16 do.

| Share of the profile, summed over the main symbols | 16 shards, 4 ms | 94 shards, 100 ms |
|---|---|---|
| Kernel | 20% | 14% |
| Signing and key derivation: curve, SHA-512 | 13%, 5% | 12%, 5% |
| SHA-256: Merkle proofs, digests, the history | 7% | 9% |
| Certificates | 2% | 5% |
| Allocation and copying | 9% | 12% |
| Finding and updating calls, and building paths | 14% | 13% |

Between two virtual machines, at 48 shards and 30,000/s, the process took 21, 27 and 38 µs with turns of 50, 20 and 4 ms, and the whole machine 38, 43
and 63. Against 480 real validators with 50 ms, the process took 25 µs and the machine 59, of which the tunnel was 16. We never reproduced 150 µs.

What the library could save without holding requests back was the last two rows of the profile. 16 shards as above, on an 8-core machine, alternating:

| Change, added to the rows above | µs per request, three runs | Mean |
|---|---|---|
| None | 28.1, 24.1, 23.9 | 25.4 |
| A multi-proof is verified in two buffers, not five allocations per level | 25.2, 25.1, 21.7 | 24.0 |
| An `Outcome` shares its reply, and builds its path only on request | 26.4, 22.0, 25.3 | 24.6 |
| Calls in pages indexed by id, in the client and the generator; the calls of due timers are loaded together | 22.8, 20.5, 20.9 | 21.4 |

The first two steps are within the noise, and only the sum is established. On another machine it was 24.3, 24.5 and 23.3 against 21.8, 21.0 and 21.0,
which is 11%. At 48 shards and 50 ms it was 19.9, 19.7 and 20.7 against 19.1, 17.7 and 19.4. Single runs at 94 shards fell from 22.4 to 20.6, and with
4 ms from 56 to 50.

Against real validators, in the first 10 s of the on-sale on one machine, alternating: 26, 27 and 26 µs before, and 24 and 25 after. That is about
0.1 of 32 cores. The p99 did not move outside its noise: 639, 678 and 665 ms against 654 and 712.

| Not built | Why |
|---|---|
| Staying with one validator across turns | It would merge replies but not writes, and the detection of silent validators relies on rotation |
| SHA-512 in eight lanes; signed 5-bit digits; hashing a request once instead of three times | By the profile 2 to 4% each, or under 0.1 core of the on-sale's 32 |
| Deriving all 30 million public keys before the load | It only moves the work out of the measured time, and needs 1 GB |
