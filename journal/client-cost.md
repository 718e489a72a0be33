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

## What is left

Of the 26 µs, about 4.7 are the kernel, 3.3 the curve, 3.3 hashing, and most of the rest cache misses on calls, spread over many functions.
