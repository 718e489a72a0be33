# CPU time per request

## Problem

The target for the on-sale on one machine is 200 µs of validator CPU time per request and a worst-window p99 of 750 ms. **The first is not met.**
[Tentative blocks](tentative-blocks.md), the early relay and [datagram streams](datagram-streams.md) raised it from 346 to 410 µs, at which one run had a window of 12.6 s.
With [a second round](#a-second-round) of work and the [changes to execution](execution-cost.md), two runs had 321 and 286 µs, at 593 and 509 ms.

Three alternating runs of 30 s of the peak mix at 60,000 requests/s, with the promoter's accounts hashed over the shards. The machine had 32 vCPUs and, judging by the
routines that libc chose, no AVX-512. Every check passed with nothing unresolved.

| Commit | µs per request | Worst-window p99, ms | vCPU wait for the host, s | GiB written |
|---|---|---|---|---|
| `0128b03` | 367, 388, 396 | 8,048, 28,934, 1,739 | 25, 117, 15 | 9.6, 10.0, 9.9 |
| `cbfd3bd` | 441, 482, 479 | 21,850, 29,422, 7,168 | 226, 81, 72 | 12.2, 13.8, 12.9 |

Both were overloaded and the host was busy, so the latencies are not comparable. The CPU time rose by 23%.

## Where it goes

All other figures are from 4 or 6 shards at the same rate per shard, on a busy machine with IFMA. The builds under comparison ran at the same time.

Against `0128b03`, `e8697f8` took 247 instead of 216, 335 instead of 288, and 296 instead of 249 µs. The gap was the same at 5 and at 16 rounds per second,
so it is a cost per request and not per round. With both changes below, the figures were 300 against 249, and 322 against 280.

| Samples in one pair of profiles | `0128b03` | Now |
|---|---|---|
| Protocol threads | 5,999 | 6,954 |
| Kernel, all threads | 1,422 | 1,968 |
| Of that, clearing new pages; the small ledger prefaults little | 643 | 923 |
| The archive's compression thread | 0 | 207 |
| The datagram layer and its parity | 62 | 253 |
| Client service, with tentative replies | 31 | 91 |
| Ed25519 | 1,503 | 1,424 |

No single function explains the gap. Ed25519 is 22 to 27% of all samples and execution 18%. `memmove` is 5%, of which no caller has more than 0.6.

## Changes

| Change | Method | Gain by itself |
|---|---|---|
| The erasure locator is evaluated at 64 positions instead of 65,536 | Profiles | `eval_poly` had 2 to 4% of all samples, and now has none. The parity code fell from 189 to 30 samples. |
| Parts of a signature batch are multiples of 8, up to 40 | Microbenchmark with a cold L2 cache, best of three medians | 7 to 25% of a batch of 36 to 188. 100 signatures take 561 instead of 695 µs. |

The library pads each part to 8 lanes, so four parts of 25 cost as much as four of 32. A batch costs about 50 µs plus 49 for every 8 signatures.

The two together did not show in the total of the one run that compared them: 296 µs before and 300 after, with other commits in between and 9 moves in the second.

## What gained nothing

The microbenchmark varied by 30% between runs, and gains below about 5% would not have shown.

| Option | Result |
|---|---|
| No overflow checks in dependencies | 32 signatures: 248 against 252 µs |
| That, and one code generation unit | 241 µs |
| Batches from fewer than 6 signatures | Five singles take 88 µs and the smallest batch 100, so the threshold is right |

Without the flag in `.cargo/config.toml`, which `cargo install --git` drops, making a coin share takes about 120 instead of 80 µs, and verifying three 180
instead of 125. That is 1% of a round. Ed25519 with IFMA does not depend on the flag.

## A second round

The peak mix at 60,000/s for 40 s, on 40 machines of 4 cores with 2 of 10 withholding, one run each. CPU is the mean of 7 machines with 4 validators each.
Each row adds to the one above.

| Change | Cores | Purchase p50 / p99, ms | Worst-window p99 |
|---|---|---|---|
| `0900911` | 0.95 | 425 / 535 | 521 |
| [Our own batch verification](signature-verification.md), deferred late votes and the verdict timeout, measured only together, and with a profiler on 4 machines | 0.82 | 426 / 548 | 532 |
| Peers' batches are verified during the vote's sync | 0.83 | 418 / 525 | 503 |
| The tentative block is executed during the proposal's sync | 0.81 | 418 / 515 | 503 |

- **Work during the sync had lost before** ([tentative-blocks.md](tentative-blocks.md#results)). It wins now that verification takes less time than a sync. It saves about a tenth of the packets.
- **Late verdicts fed an overload.** With 160 validators on 8 vCPUs at a round trip of 200 ms, verification without designation took 8.8% of the samples, beside 7.7% with it.
  The 50 ms timeout was below one delay there. It now follows the commit time. We did not measure that change by itself.
- **A withholder's late vertex cost every validator a ballot**: a sync and nine writes. Waiting for the next round's ballot delays no commit, since a weak link comes two rounds
  later either way. Validators still cast 1.5 ballots per round on these machines.

What remains is flat. On separate machines, sockets and the datagram layer take about a third of a validator's time: 350 packets and 45 turns per round. Execution takes 13%, and
signatures 14%. Memory matters on virtual machines: when 160 validators grew by 1 GB/s, a third of all samples were page faults.

| Considered | Why not |
|---|---|
| Executing a round before its vertices are certified | It would save 3 ms per hop, but an eligible withholder could force a rollback on half of the committee |
| Fewer rounds on a shared machine | It would save an estimated 60 µs per request for 100 ms of p99 |
