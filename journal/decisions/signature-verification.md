# Our own batch verification

## Problem

In a profile of the on-sale (4 shards of 10 on 8 vCPUs with AVX-512 IFMA), curve arithmetic was 31% of the validators' CPU time:

| Work | Share | Per validator and round |
|---|---|---|
| Requests and bundles | 16.8% | One batch of about 28, and one of about 90 |
| Proposals, ballots and block signatures | 6.7% | Three batches of 5 to 7 |
| The coin | 7.0% | Verifying 7 shares was 4.7% |

The library took 11.6 µs per signature there, and 170 µs for a batch of 7. It builds 10 kB of tables per signature, and its fixed cost suits thousands.

## Options

| Option | Verdict |
|---|---|
| Tables for committee keys | Rejected on paper. A look-up misses the cache, 160 keys need 8 MB, and it does nothing for requests. |
| A coin in every fifth round only | Rejected on paper. It saves 5.6%, but an asynchronous scheduler could delay commits five times as long, and an upgrading laggard may need a coin that nobody sent. |
| Coin shares on demand | Rejected on paper, for a new message on the path of every catch-up |
| Unverified ballots, since the connection authenticates them | Rejected. A validator could link a vertex whose certificate it cannot show. |
| **One sum of multiples for Ed25519 and Ristretto, on the field code of batch signing** | Built |

We prefer a library for cryptography. This code only decides whether a sum is the identity, handles no secret, and is tested against ed25519-zebra and
curve25519-dalek on edge cases. Single signatures, signing by validators and every CPU without IFMA or AVX2 still use the libraries.

## Results

`cargo run --release -p mojave-crypto --example verification_cost`: medians of 101 runs with a cold L2 cache, in µs, on a busy machine.

| Signatures | commonware | One point per lane | **One digit per lane** |
|---|---|---|---|
| 3 | 52 | 60 | 33 |
| 7 | 76 | 76 | 46 |
| 28 | 195 | 208 | 131 |
| 100 | 632 | 603 | 373 |
| 1,024 | 4,813 | 5,622 | 3,638 |

Verifying 7 coin shares fell from about 220 to 128 µs. In the profile, the share of curve arithmetic fell from 31% to 18%.

**The first version gained nothing.** We had estimated 2.4 µs per signature from instruction counts, and measured 5.5.

- Selecting one of 8 multiples per lane took 160 masked loads, as long as the addition itself. With the multiples of one point in the lanes, it takes 20 permutations,
  and the accumulators shrink from 82 to 10 kB.
- The compiler turned our shifts and additions for the factor 19 back into a 64-bit multiplication, which it emulated with five instructions. AVX-512DQ has one.
- Four of an addition's products need no carries, because sums follow them.

## Four lanes with AVX2

Without IFMA, half of the library's time is the two square roots of a signature, which it takes one at a time. It cannot be given a decoded point, so the whole sum was written again, on
ten limbs of 25.5 bits. It serves Ed25519 batches of 6 or more. The coin stays with the library, because its sums are too short to repay the slower doublings.

The same example, on a busy Zen 5 machine, built without the library's IFMA backend. Each figure is the lowest of three medians.

| Signatures | ed25519-zebra | Four lanes |
|---|---|---|
| 7 | 232 | 206 |
| 28 | 821 | 547 |
| 100 | 2,943 | 1,897 |
| 1,024 | 25,086 | 19,208 |

Counters on 2 shards of 10 showed that a validator verifies 7 of a round's 16 consensus signatures in groups of fewer than 6, which those CPUs verified one by one. They now use the library's batch from 2 on:
3 signatures take 111 instead of 176 µs, and 5 take 182 instead of 316. The same counters gave 4.4 verifications per request against the minimum of 4, of which 0.3 followed a verdict's timeout, at a load average of 90.

## Left

- Per 8 signatures, additions take 11 µs, square roots 6 and scalars 4. Two interleaved roots would save about 2.
- Without IFMA a signature still costs 14 to 25 µs. Such a machine with 32 vCPUs ran the on-sale at a worst-window p99 of 5.2 s and 426 µs per request, and
  one committee at about 100,000 transfers/s. Four AVX2 lanes were estimated to save only a quarter, and later saved a third.
- The 252 doublings of each sum use all lanes for one useful result. They are half of a batch of 7.
