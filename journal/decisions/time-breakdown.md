# Where the time goes on separate machines

## Questions

Protocol 5 has run only on one machine, where 32 cores hold about half of `stadium.toml`'s rate, and all validators share one disk. That leaves three questions that only more machines can answer:

1. Does `stadium.toml` keep a worst-window p99 under 1 s, and under 1.5 s while a site has no power? Is that site ready 30 s after it returns?
2. Does the on-sale settle within 480 ms at 60,000 requests/s, and within 700 ms at 300,000/s with an archiver?
3. With a CPU for each validator, which part of the time is computing, sending, disk and waiting, and which requests and machines are last?

The targets name 40 machines of 4 cores for the validators. The stadium's 16 gateways and its 410,000 calls per second need about 30 more, so the cluster has 70.

## Machines

Virtual machines on shared hosts with AMD EPYC processors and AVX-512 IFMA, with 4 GiB per core. A single-threaded tunnel on each machine's own cores carries its traffic, and adds the delay and loss.
The hosts stole 2 to 19% of the median validator machine's CPU time, and up to 65% of the worst. Which machines were hit changed from run to run, so we replaced none.

| Role | Machines | Network |
|---|---|---|
| Validators | 40 of 4 cores, with 4 each | 1,500-byte packets, except to observers, the archiver and the store |
| Gateways | 16, of 4 cores in the first series and 8 in the second | In the five sites. They generated load or observed at 300,000/s. |
| Generators, observers | 10 and 2 of 4 cores | No delay to gateways, as in `mojave bench`, and HTTP/2 without TLS. The on-sale's have its delay and loss. |
| Archiver and planner; `rclone serve s3` | One each | The stadium's store has no delay |

`mojave cluster-bench` needed no change for the stadium. Preparing 101 million wallets took 10 to 23 s per machine, and a run left at most 5 GiB on the disks that we looked at.
Withholding lasted for the whole run, also in the on-sale. The power loss discarded unsynced writes, but the machines then reset connections at once, where a dead site would be silent.

## The first series

Commit `7838454e` without LTO, with gateways of 4 cores. Every history check passed.

| Run | Worst-window p99 | Unresolved | What stopped it |
|---|---|---|---|
| Stadium, no site loss | Over 60 s | 34,090 | The gateways' CPUs from the sale's first second. 7 million resends followed. |
| Stadium at half its rates, with the site loss | 20.4 s in the tour; 1.0 s in the sale, and 3.4 s without the site | 0 | The [channels' windows](slow-start.md) and the moves. The site had recovered after 28.7 s. |
| On-sale, 60,000/s | 807 ms; 719 ms until decided | 0 | Rounds took 77 to 94 ms instead of 50 |
| On-sale, 300,000/s | Over 60 s | 127,087 | The validators' CPUs. The planner made 406 moves. |

The first run also showed that a gateway closed an HTTP/2 connection once 21 of its unread calls had been cancelled, which is h2's default. That happened 149 times, each time to all calls of the connection.
The limit is now that of the open calls.

## The second series

Commit `6b970cb4` with the release profile, and one run each. The machines were also less contended than in the first series, so the difference is not that of the code alone.

| Run | Worst-window p99, ms | Goal | Unresolved | Site recovered after |
|---|---|---|---|---|
| Stadium, no site loss | 1,023 in the sale's first 10 s, then 656 to 741; **51,830** in the tour | 1,000 | 156 | |
| At half its rates | 848 in the sale; **2,247** in the tour, with 1.9% sent late | 1,000 | 0 | |
| At a quarter | 636 in the sale; 764 in the tour; 1,000 in the first window | 1,000 | 0 | |
| Stadium with the site loss | **Over 60 s** from second 52 | 1,500 | 2,010,944 | 88.3 s |
| The same on `7c6e9878` | 1,421 in the sale, 4,822 without the site, and **over 60 s** in the tour | 1,500 | 1,736,761 | 45.9 s |
| At a quarter | 1,315 in the sale; **2,208** as the tour opens, then 1,170 to 1,244 | 1,500 | 0 | 22.7 s |
| On-sale, 60,000/s | **604**, and 563 until decided | 480; 380 | 0 | |
| On-sale, 300,000/s | 529 to 945 for 50 s; **7,797** at the end | 700 | 1 | |

No rate that we tried meets the stadium's goals in every window. A quarter comes closest without the site loss. Every stadium run's first window has a p99 of 1.0 to 1.2 s, from its first three seconds or so.
We suspect the gateways' first requests to the withholder, and did not trace it.

**The site loss found a stall.** One validator of shard 9 was downloading a bucket when the site lost power. Its [timeout grew with each silent source](../bugs/silent-sources-raised-download-timeout.md), so it stopped executing.
With three members already faulty, the shard certified nothing for 42 s. Moves of 38 and 45 s in the two other runs with a site loss may have had the same cause.
With the fix, the longest commit gap was 11.2 s, but no move was in progress when the power failed, so that run does not repeat the case. It still collapsed in the tour: validators sent 64 million refusals,
moves took up to 140 s, and 16 did not finish. Its first phase was slower too, with a p50 of 503 ms against 379.

**The check failed at 300,000/s,** with four blocks that a client saw and the observers' logs lack. The observers end their drain after 5 s without an entry, which was at about second 195, while generators
were still retrying a few requests until second 202. All ten validators of each shard had certified those heights, so nothing was lost, but the entries of those blocks are unchecked.
The fix is for observers to wait for the other parts; it is not built. We did not trace why those requests were refused for so long. Every other check passed.

## The table

These are the runs of the second series without a site loss, unless a row says otherwise. The load is open loop, so the time is that of a request.

**The limits.** A transfer needs 10 one-way delays, and a purchase 14. The on-sale's delay is 25 ms. The stadium's nearest seven honest validators are at most 30 ms apart, and without site 2, 67.5 ms.
A round needs two delays. The least CPU time is 40 µs per entry over ten replicas, and 1.3 ms per validator and round for cryptography and the log.

| Phase | Limit of a purchase, ms | p50 / p90 / p99 / last | p99 of the median / the last generator | Mean commit of the median / p90 / last validator | Round: limit, measured | Validators' cores: limit, measured |
|---|---|---|---|---|---|---|
| Stadium, transfers only | 300 for a transfer | 428 / 624 / 964 / 1,967 | 984 / 984 | 213 / 293 / 376 | 60, 94 | 8, 28 |
| The sale | 420 | 331 / 543 / 791 / 2,215 | 791 / 856 | 185 / 213 / 253 | 60, 91 | 15, 43 |
| The tour | 420 | 1,433 / 19,565 / 47,697 / none | 47,697 / 48,651 | 384 / 823 / 4,009 | 60, 147 | 21, 56 |
| After it | 420 | 791 / 8,687 / 19,182 / 30,852 | 19,182 / 19,182 | 358 / 2,318 / 5,574 | 60, 162 | 8, 56 |
| The sale at a quarter, without site 2 | 945 | 482 / 746 / 984 / 2,007 | 984 / 1,023 | 289 / 312 / 323 | 135, about 160 | |
| On-sale, transfers only | 250 for a transfer | 325 / 380 / 446 / 746 | 428 / 482 | 145 / 153 / 177 | 50, 71 | 9, 24 |
| Its ramp | 350 | 331 / 446 / 543 / 1,044 | 532 / 576 | 144 / 146 / 150 | 50, 71 | 9, 29 |
| Its peak | 350 | 331 / 464 / 543 / 873 | 532 / 612 | 139 / 146 / 146 | 50, 69 | 10, 29 |
| Its peak at 300,000/s | 350 | 1,153 / 3,164 / 6,715 / 32,099 | 6,715 / 7,269 | 337 / 665 / 1,112 | 50, 161 | 31, 73 |

The percentiles are from histograms with bins of 2%. The sale's median is below a purchase's limit because most orders are rejected in one hop. So the sale and the on-sale at 60,000/s are within twice the limit at p99, and the other two loads are not.

| Work that ends | Half | 90% | Last |
|---|---|---|---|
| The stadium's 295 moves, s | 10.0 | 35.0 | 37.6 |
| The on-sale's 104 moves | 3.0 | 3.3 | 3.9 |
| 32 validators are ready after the power returns, at a quarter of the rates | 14 | 18 | 23 |

**What the machines did,** in percent of all their cores, as means from `/proc` once per second. Sending is the tunnel's thread, and the rest of the kernel, which is mostly its virtual device.

| Phase | Machines | Computing | Sending: tunnel + kernel | Idle with disk I/O pending | Stolen | Idle |
|---|---|---|---|---|---|---|
| The sale | With the seller's shard | 31 | 15 + 15 | 2 | 5 | 33 |
| | Other validators | 25 | 14 + 13 | 2 | 8 | 37 |
| | Gateways | 25 | 11 + 11 | 0 | 5 | 48 |
| | Generators | 29 | 15 + 19 | 0 | 3 | 34 |
| The tour | With a hot shard | 36 | 17 + 19 | 2 | 7 | 19 |
| | Other validators | 34 | 16 + 17 | 2 | 9 | 21 |
| | Gateways | 31 | 11 + 10 | 0 | 5 | 42 |
| | Generators | 19 | 10 + 14 | 0 | 3 | 54 |
| On-sale's peak | Validators | 18 | 9 + 8 | 1 | 8 | 55 |
| | Generators | 9 | 10 + 9 | 0 | 11 | 61 |
| At 300,000/s | Validators | 45 | 15 + 14 | 1 | 8 | 18 |

**What an honest validator's protocol thread did,** in percent of its time. It sleeps while it waits for a message, the log or the execution thread. The last two columns are other threads.

| Phase | Shard | Own code | Kernel | Waiting for a CPU | Sleeping | Execution thread | Log in fsync |
|---|---|---|---|---|---|---|---|
| The sale | The seller's | 22 | 7 | 28 | 43 | 9 | 7 |
| | Others | 13 | 6 | 20 | 61 | 3 | 7 |
| The tour | The tour's | 13 | 8 | 33 | 46 | 22 | 7 |
| | The fee account's | 15 | 10 | 42 | 33 | 6 | 8 |
| | Others | 12 | 7 | 38 | 42 | 7 | 12 |
| On-sale's peak | All | 12 | 4 | 7 | 77 | 0 | 3 |
| At 300,000/s | All | 14 | 6 | 49 | 32 | 8 | 4 |

## Why the last were last

| Phase | The last | Why |
|---|---|---|
| Transfers only | Shards 0, 4, 8 and 12, with commits of 237 to 257 ms against 144 to 200 | Slower machines. They share ten, and three of those lost 21 to 51% to the host. With a withholder, the nearest quorum has no spare member. |
| The sale | Settled purchases, with a p99 of 964 ms, and gateways of site 4, by about 80 ms | Three hops, and distance |
| The tour | Purchases from its shard, and then every sender on shard 9 | More work, and waiting for moves. The tour's shard executed 37,500 entries/s, where it needed about 95,000. |
| On-sale | Purchases | Three hops. The worst window had four generators and four validator machines with over 20% stolen. |

## What stands in the way

- **An unannounced step outruns the moves.** The tour's first plan came after 2 s, but its 87 moves took 11 s at the median and 22 s at most, on a saturated source. Later ones took 35 s. At a quarter of the rates, they take at most 5.3 s, and the p99 stays under 1 s.
- **Refusals keep an overload alive.** Validators sent 32.5 million, for 14.5 million requests. After the tour the offered load is that of the first phase, but validators use 56 cores instead of 28, and the gateways' clients 1.4 cores each instead of 0.4.
  The gateways' tunnels were then 92% busy, and dropped packets. Clients send two thirds of a call for each refusal; a lower figure was not tried.
- **Every fee is an entry on one shard.** In the tour, shard 9 had the most entries, 41,000/s against 21,000, and commits of 1.7 s. Its excess follows the number of purchases and one bucket, which we take to be the fee account's.
  No move can divide that. Summing a block's fees in one receipt would, but changes the protocol and every statement of that account.
- **Packets cost about as much as the ledger.** A validator machine in the sale handles about 55,000 per second, for 27 to 30% of its cores. A protocol thread waits for a CPU as long as it runs, and in an overload twice as long.
- **The planner moves buckets off shards that are only slow.** At 300,000/s it made 464 moves, against 104 at 60,000/s, and the p99 first passed 1 s in the window in which its first large plan began.
- **The on-sale waits for the network.** Its protocol threads sleep for 77% of the time, and a round takes 69 ms instead of 50, with two of ten withholding. A purchase's median of 457 ms leaves no room for a p99 of 480, so that goal needs fewer delays per hop, and not less CPU time.
