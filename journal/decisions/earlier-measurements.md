# Measurements before protocol 3

These are the figures of commits up to `0128b03`, as the manual had them. "Now" and "the newer build" mean a commit between release 0.1.0 and that one.
[docs/performance.md](../../docs/performance.md) and [docs/scaling.md](../../docs/scaling.md) have the current ones.

## One machine

All figures come from `mojave bench` with signatures, TLS, fsync and the history check on. The check passed in every run.
[benchmarks.md](../../docs/benchmarks.md) defines the figures. Runs of `95d7e6e`, `b86c6a2` and `a53aadd` precede release 0.1.0. They had tuned validator options, and most kept
request records for only two minutes. Later runs have the default retention of a day.
The second half covers several machines; [gateway.md](../../docs/gateway.md) and [indexer.md](../../docs/indexer.md) have their own figures.

| Machine | Hardware |
|---|---|
| **Zen 5**, unless stated | 32 vCPUs of an AMD EPYC with AVX-512 IFMA, 128 GiB, and one virtio disk that writes 600 to 1,200 MB/s |
| **Zen 3** | 32 vCPUs of an AMD EPYC without AVX-512, where a request costs about twice the CPU time |

Both are virtual machines, and the load generator runs on them too. **Each figure is one run** unless stated. A range is over three runs.

```sh
cargo build --release
target/release/mojave bench workloads/on-sale.toml --report report.json --timeline
```

### The on-sale

`on-sale.toml`: 160 validators, 30 million wallets, 60,000 requests/s for 180 s, a 50 ms round trip, 0.5% loss, and 2 withholding
validators per committee. It needs about 45 GB of disk and 80 GB of memory.

| Figure | `7a69d02`, default settings | `95d7e6e`, three runs |
|---|---|---|
| **Worst-window p99 of all writes, ms** | **1,047** | 771 to 942 |
| All writes, p50 / p99 | 523 / 935 | 438 to 510 / 705 to 851 |
| Commit | 170 / 277 | 139 to 166 / 214 to 262 |
| Transfer | 510 / 710 | 431 to 499 / 559 to 661 |
| Purchase | 783 / 1,037 | 630 to 739 / 769 to 933 |
| Unresolved, of 10.8 million | 0 | 0 |
| Validator CPU, µs per request | 359 | 310 to 335 |
| Buckets moved, and the longest unavailability in ms | 103, 412 | 102, 279 to 400 |
| Most resident memory of a validator, MiB | 504 | 422 |

The floor for a purchase is 475 ms. The columns were not measured alternately. Only the first has an archiver, and a compiler used 3 CPUs during its
second half. [Alternating runs of 50 s](automatic-tuning.md) on a slower machine gave the newer build a lower p99 and 5% more CPU time.

With 3 withholding (`on-sale-3-withholding.toml`, `95d7e6e`) the worst-window p99 is 996 and 961 ms in two runs, and no request is unresolved.

**The result depends on the one disk that all validators share.** It takes 450 MB/s. In one run, the disk
slowed for 40 s and one window reached 1,261 ms ([journal](disk-contention.md)). It also depends on the CPU. On a slower
32-vCPU machine, a 30 s version with a promoter share of up to 10% has a worst-window p99 of 1,148, **1,198** and 959 ms, at 391 to 397 µs per request.
The on-sale on 40 separate machines is [below](#on-sale).

#### On an aged ledger

`aged-on-sale.toml` gives the promoter's buckets 30 million request records, steps to the peak of a sale at 660 s, and wipes one validator of each of
its 16 committees of 4 at 700 s. One run of `1845973` left none of 37.2 million requests unresolved. Builds shared the machine during its first phase.

| Figure | Result | Goal |
|---|---|---|
| p99 of the sale's six windows, ms | **881** (the step), 642, 645, 667, **854** (the wipes), 648 | 800 |
| Moves | 510 in 14 plans, each under 2.7 s and 252 KiB. **The last ended 27 s after the step.** | Nine tenths within 5 s |
| Wiped validators ready | After 8.0 s | 15 s |
| p99 of old requests | 554 ms | 2 s |

The first plan is accepted 1.2 s after the step. Nine tenths of the moves take longer because the planner goes on refining the layout.

### One committee

#### Commit latency

p50 / p99 in ms, for 10 validators on 20 CPUs at 25,000 requests/s and a 50 ms round trip. Ours is `95d7e6e`, with the worst of three runs in the first column.
The other two ran a few hours earlier on the same machine.

| System | No fault | 1% loss | 3 crashed |
|---|---|---|---|
| **mojave** (`one-committee-latency`, `-loss`, `-crashed`) | 118 / 149 | 123 / 222 | 116 / 147 |
| Mahi-Mahi (asonnino/mysticeti `885ae9f`; wave 4, 2 leaders, 5 ms round timeout, fsync) | 164 / 208 | 305 / 869 | 164 / 237 |
| Tusk (facebookresearch/narwhal `727530c`; 10 ms header and batch delay, `TCP_NODELAY`) | 588 / 940 | 604 / 1,118 | 542 / 773 |

A client has its certified outcome after 206 / 236 ms. The other two systems only order 160-byte
transactions, and were sampled for about 10 s. A loopback relay gave them the delay, and stalled a stream for 1.5 round trips per
lost packet. Tusk's figure under loss leaves out the 0.6% that it had not committed by the end.

#### Throughput and CPU time

| Workload, on 20 CPUs (`95d7e6e`) | Result | Goal |
|---|---|---|
| `one-committee-peak`, settled/s in the best window | 281,000, **265,000**, 271,000 | 250,000 |
| `cross-shard-peak`, CPU µs per transfer in the busiest window | 123, **140**, 130, at 139,000 to 160,000/s | 120 |
| Linearizable reads on one committee, 50 ms round trip | 100,000/s at a p99 of 125 ms, on 0.8 cores | 100,000/s |

The peak is goodput under overload: the ramp goes on to 600,000/s, and 10 to 13% of its requests time out. The p99 stays under 1 s up to 169,000/s. At the peak the
disk writes 1,050 MB/s, and validators use 17 cores. On Zen 3 an earlier commit reached 77,000 to 79,000/s, limited by signature verification.
In `cross-shard-peak` three quarters of the transfers cross shards, and the goal is missed.

**The peak is now lower than in release 0.1.0.** On three 8-core machines that each ran both, a ramp to 160,000/s settled at best 66,700, 54,900 and 63,000/s (`337db53`)
against 78,600, 60,100 and 72,900. Only the newer build shared those cores with an archiver. On three slower machines, five of six runs exceeded a limit of 85 s.
Below saturation, at 80,000/s on 32 vCPUs, both take 170 to 183 µs per request. In some overloaded runs either release stalled for 40 s, perhaps on the disk.

#### A large state

Three runs on Zen 3 (`b86c6a2`), at 25,000 transfers/s, with the default `--account-cache-mib`:

| Workload | CPU µs per transfer | Worst-window p99, ms | Resident, MiB |
|---|---|---|---|
| `state-small` | 170, 185, 175 | 263 to 265 | 714 |
| `state-large` for 60 s: ten times the wallets, twice the request records | 177, 184, **202** (1.04x, 0.99x, **1.15x**) | 266 to 389 | 2,165 |

The whole of `state-large`, with ten times the records and with compactions, cost 1.07x in one run of an earlier commit with a cache of 1,875 MiB.
With a cache of 256 MiB, which holds a fifth of its wallets, it cost 3.6x. [operations.md](../../docs/operations.md) has the sizing rule.

### Rebalancing

These runs are of `b86c6a2`, which lacks the pacing of periodic flushes. With pacing, a move can wait for such a flush.

#### A rising load

`rebalance-gain.toml` raises the rate on 8 committees with 3 CPUs each, while one promoter takes 40%. Three runs on Zen 3, with the ramp ended once the
network was saturated, and 6 generator threads. The goal of 2x at 1 s is missed.

| Highest offered rate with a p99 | Planner | `--no-planner` | Ratio |
|---|---|---|---|
| Under 1 s, in windows 16,000/s apart | 50,000 in each run | 34,000, 34,000, 50,000 | 1.5, 1.5, **1.0** |
| Under 1 s, interpolated between windows | 52,000, 60,000, 58,000 | 38,000, 45,000, 50,000 | 1.4, 1.4, **1.2** |
| Under 3 s, in windows | 66,000, 81,000, 81,000 | 50,000 in each run | 1.3, 1.6, 1.6 |

In one shorter run of each on Zen 5, the p99 per second first passed 1 s at 94,000/s with the planner and at 74,000/s without.
The hot shard has about 2.2 times the mean load, which bounds the ratio. A purchase also crosses three busy shards in the balanced layout, but only one in the fixed layout.

![In the first run on Zen 3, the fixed layout's p99 is 14.5 s at 66,000 requests/s. With the planner it is 1.6 s there.](rebalance-gain.svg)

```sh
mojave bench workloads/rebalance-gain.toml --report planner.json
mojave bench workloads/rebalance-gain.toml --report fixed.json --no-planner
scripts/plot-ramps "With the planner=planner.json" "Fixed layout=fixed.json" > rebalance-gain.svg
```

#### A step

`rebalance-step.toml` gives one promoter 40% of 40,000 requests/s at once. One plan moves 91 to 97 buckets, and no second one follows. On Zen 3 the busiest shard
then has 1.03 to 1.09 times the mean load. The goal of 5 s is missed.

| Three runs each | Plan accepted, s after the step | Last move finished, s | Worst p99 of a second, ms | Longest unavailability, ms |
|---|---|---|---|---|
| Zen 3 | 2.4 to 2.5 | 5.6, **5.7**, 5.7 | 990 to 1,024 | 304 |
| Zen 5, ended 8 s after the step | 2.4 to 2.5 | 5.2, **5.7**, 5.5 | 899 to 975 | 277 |

### Other workloads

In `hot-account` one account takes 25,000 credits/s, and then makes 25,000 debits/s. The worst-window p99 is 587, 560 and **588 ms** in three runs on an otherwise idle
Zen 3 (`b86c6a2`). With all 40 validators and the generator on only 8 vCPUs, it is 1,154 and **1,518 ms** now, and 794 to 1,101 ms in
release 0.1.0. That release moved about 780 other buckets meanwhile, and the planner now moves none.

Three runs on Zen 3 (`a53aadd`), on 24 CPUs, while the other 8 ran `hot-shard` on the same disk:

| Workload | Result |
|---|---|
| `seats-sold`, `seats-available` | A purchase of a sold seat costs 308 to 311 µs of CPU, and a successful one 343 to 364 µs |

On Zen 5 (`95d7e6e`):

| Workload | Result |
|---|---|
| `idle` | 160 validators use 0.046 cores, and write nothing from 7 s after the last request |
| `large-bucket` | The 3 GB move in 48, 47 and 48 s, unavailable for 276, 268 and 66 ms, at most 456 MiB resident. Other wallets' worst-window p99 is 707, 581 and 591 ms, against 510 to 533 ms before the move. |
| `fault-storm` | All 9 faults exercised, 0 unresolved. After all 40 validators are killed, recovery takes 2.3 s. |
| `wiped-validator` | Back after 13 and 12 s in two runs. 0 unresolved, but the p99 of the window of the wipe is 1,952 and 1,756 ms, against 320 ms. |

#### Faults and overload

Each run had an 8-core machine (Zen 5, 32 GiB) to itself, on `95d7e6e`. The speed of these machines varies by up to a factor of 1.5 between runs.

| Workload | Result |
|---|---|
| `hot-shard`, one run | 25,000/s for 10 minutes with 2 withholding: 0 unresolved, worst-window p99 708 ms, at most 792 MiB resident. From the third minute to the last, the maximum of DAG memory changed by 1.14x and that of the log by 1.08x. |
| The same with `validators = 3`, one run | 0 unresolved, worst-window p99 724 ms, at most 782 MiB resident, DAG memory 0.97x, log 1.08x |
| `wiped-validator`, four runs | A validator of a shard with 2 million wallets is back after 20, 22, 24 and **32 s** at 25,000/s; the goal is 30 s. 0 unresolved. The worst-window p99 meanwhile is 700 to 2,589 ms. |
| `fault-storm`, three runs | All 9 faults exercised, 0 unresolved. After all 40 validators are killed, recovery takes 5.4, 10.7 and **11.8 s**; the goal is 5 s. The 8 cores limit the restarts. |
| `shard-outage`, one run | With one of four shards down, the p99 of requests that avoid it is 504 and 566 ms, against 546 ms before. 0 unresolved. |

`overload` offers 90,000/s to a committee on 2 CPUs. Its runs alternated with ones that offer 35,000/s, which is about the capacity.

| Run | Settled/s at 90,000/s | Settled/s at 35,000/s | p99 before, ms | p99 from 10 to 50 s after, ms | Timed out | Resident, MiB |
|---|---|---|---|---|---|---|
| 1 | 25,664 | 30,028 | 319 | 348 to 429 | 25% | 579 |
| 2 | 36,773 | 30,981 | 299 | 363 to 480 | 11% | 611 |
| 3 | 27,656 | 34,678 | 311 | 360 to 382 | 17% | 580 |

In each run the overload is the best window. Against the neighbouring run near capacity, its goodput is 85%, 119% and 80%. The backlog
[yields to new requests](../../docs/flow-control.md#clients), so it drains at only 5,000 to 10,000/s and the rest of it times out.

#### Byzantine validators

The `byzantine-*` workloads offer 25,000 transfers/s to two committees of 10, each with 3 faulty members. Ten machines of 4 cores ran one validator of each
committee, with a real round trip of 50 ms and 0.5% loss (`ef123ee` and `7a69d02`). Every request settled and every check passed. The goal is a p99 within 2x of
`withhold`, with flat memory and disk. Resident and log are the maxima of one correct validator, sampled every 45 s.

| Behavior | Duration, s | p99, ms | Worst-window p99, ms | The same after the first window | Resident, MiB | Log, MiB |
|---|---|---|---|---|---|---|
| `withhold` | 540 | 471 | 1,286 | 637 | 487 | 98 |
| `pad_bundles` | 90 | 529 (1.1x) | 746 | 746 | 385 | 98 |
| `pad_certificates` | 90 | 535 (1.1x) | 715 | 576 | 418 | 98 |
| `compose_vertices` | 90 | 546 (1.2x) | 1,120 | 445 | 389 | 105 |
| `compose_batches` | 90 | 623 (1.3x) | 1,085 | 530 | 500 | 107 |
| `split_certificates` | 90 | 671 (1.4x) | 884 | 516 | 413 | 105 |
| `flood_requests` | 500 | 773 (1.6x) | 1,856 | 1,189 | 568 | **580** |
| `collude` | 540 | 914 (1.9x) | 1,603 | **1,603** | 666 | **770** |

Resident memory levels off after about five minutes. **The log is bounded but not flat:** a faulty peer can renew a snapshot lease, which retains up to
`max_leased_log_bytes` (1 GiB).

**Two other runs of `collude` stalled, for an unknown reason.** On the same machines, the sampled p99 reached 8.8 s in the last seconds of a run of 500 s.
On three shared machines with a nearly full disk, it reached 17 s at 327 s and then recovered. Both runs were stopped before their check.

`byzantine-client` ran on one 8-core machine (`0154a48`): p99 778 ms and worst-window p99 1,032 ms, against 514 and 543 ms for `withhold` there.
With all 20 validators on such a machine, earlier commits did not sustain the rate under `flood_requests` or `collude`.

### Not measured

A ledger under load for more than 25 minutes, and an aged ledger at more than 60,000 requests/s.

## Separate machines

Measurements with `mojave cluster-bench` and `mojave host` ([benchmarks.md](../../docs/benchmarks.md#several-machines)), with TLS,
signatures, fsync and committees of 10. In each run below the history check passed and no request was unresolved.

| Test | Target | Result |
|---|---|---|
| On-sale, 0.5% packet loss, 2 withholding | Worst-window p99 of 1 s | Met: 748 and 762 ms in two runs |
| Power loss, replacement, cut-off site | Nothing saved is lost, p99 under 2 s | Met: 734, 718 and 1,332 ms |
| Power loss of all machines | Nothing saved is lost | Met |
| Rolling restart | Nothing unresolved | Met |
| Rolling upgrade during the on-sale | Worst-window p99 of 1.5 s | Met: 1,009 to 1,425 ms in five runs |
| On-sale after 25 minutes of load | Within 10% of a new ledger | Steady p99 equal. **Worst window 18% higher.** |
| 3 GB move at 1 Gbit/s | 35 s, unavailable for 300 ms, other wallets' p99 within 1.25x | **Missed**: 53 s, 124 ms, and 5x for one window |
| 1,000 machines, p99 under 2 s | 1,000,000 transfers/s | Met: 1,090,000/s at 1,029 ms. 48 shards on half the cores settle 1,086,000/s at 996 ms. |
| Rate per shard, 48 shards | 70% of that at 16 shards | 72% at the highest rates offered, where neither was saturated; 88% at an equal p99 |
| Rate per shard, 94 shards | The same | **Missed**: 45%, on an earlier build with too few generator cores |

### Hardware and variance

| Part | Value |
|---|---|
| Machines | Virtual, on shared x86-64 hosts whose speed differs by up to a factor of two, with 4 GiB per core |
| Network | A userspace tunnel that runs on each machine's own cores and adds the delay and loss. It costs half as much CPU time as the validators do. |
| Round trip | 50 ms between any two machines, also within a site and to clients |
| Disk | Virtual. An fsync takes under 1 ms. |

Hosts stole about 2% of a core from the median machine, and up to a third of the CPU time of the worst. Each row below
is one run. [journal/decisions/many-machines.md](many-machines.md) names the commits.

### On-sale

`workloads/on-sale.toml`: 60,000 requests/s on 16 shards for 180 s. 40 machines of 4 cores in 4 sites run 4 validators
each, and 2 per committee withhold from the start. Packets have at most 1,500 bytes, and 0.5% are lost in each direction.
Five machines generate the load, and one observes. These runs precede release 0.1.0, and had these options:

```sh
mojave host --directory net --behavior withhold --byzantine-count 2 --prefault-heap-mib 300 \
    --preallocate-log-mib 48 --archive-retention-s 90 --min-turn-interval-us 3000
```

| Run | Commit p50 / p99, ms | Transfer | Purchase | Worst-window p99 | Moves |
|---|---|---|---|---|---|
| 1 | 135 / 198 | 427 / 559 | 623 / 771 | 748 | 224 |
| 2 | 134 / 199 | 422 / 562 | 619 / 800 | 762 | 97 |

The median machine used 1.2 of its 4 cores. The ramp must leave the planner time: compressed from 120 to 30 s, it
gave one window with a p99 of 1.7 s.

### Faults

The same layout and loss, at the peak of the sale, without withholding. The first two faults were in one run, and the
others in a second, one after another. Without a fault the p99 is about 680 ms.

| Fault | Time from start to ready | Worst-window p99 |
|---|---|---|
| One machine loses power for 5 s | 6 s | 734 ms |
| One is replaced with an empty one | 25 s | 718 ms |
| A site is cut off for 15 s | | 1,332 ms |
| Rolling restart, a site of 10 machines every 20 s | 5 to 15 s | 2.7 s |
| All 40 lose power at once | 7 to 24 s | 16 s |

A power loss discards all writes that were not synced. Restarting a whole site leaves some committees no spare voter;
[operations.md](../../docs/upgrades.md#restart-a-host) recommends one host at a time.

### Rolling upgrade

The on-sale on 10 machines of 8 cores, each with one validator of every shard and default settings. The round trip is 50 ms, 0.5% of
packets are lost, and 2 validators per committee withhold. Two machines generate the load. The network starts on a build that supports only
protocol 1. From 8 s on, one host is restarted with the new build every 14 s, or once the previous one is ready.

| Run | From stop to ready | `protocol activate 2`, at about 150 s | p50 / p99, ms | Worst-window p99 |
|---|---|---|---|---|
| 1 | 5 to 16 s | Took 3.0 s | 514 / 925 | 1,088 |
| 2 | 5 to 21 s | **Timed out** | 463 / 853 | 1,009 |
| 3 | 5 to 16 s | **Timed out** | 513 / 915 | 1,014 |
| 4 | 4 to 14 s | Took 2.8 s, with `--ignore` | 474 / 833 | 1,055 |
| 5 | 2 to 23 s | Took 1.9 s, with `--ignore` | 503 / 984 | 1,425 |

In runs 2 and 3, 9 and 3 of the withholding validators never recorded their support, so the network stayed at protocol 1. The command names them for `--ignore`.
Run 5 used a later build, first with `--max-protocol-version 1`. Its worst window was the first, and the next worst had 1,224 ms.

### A 3 GB move

`workloads/large-bucket.toml` without its faults, on 30 machines of 2 cores with one validator each, capped at 1 Gbit/s.
Packets have up to 60,000 bytes, so the loss of 0.5% is milder than above. One run of `e40c06f`:

| 2.80 GiB moved in | Unavailable | Other wallets' p99, ms: before | During the copy | The two windows of the catch-up |
|---|---|---|---|---|
| 52.8 s | 124 ms | 555 | 621 to 696 | **1,570 and 2,800** |

Seven destinations had their copy at 41 s, and the other three at 47 to 59 s. Those three stop executing 300 ms after the seventh, so the shard
has no spare signer until they finish. Move large buckets outside a sale.

### A long run

4 shards at 15,000 requests/s for 25 minutes, which is the on-sale's rate per shard. Ten machines run one validator of each shard on 2 cores, with
default settings and no archiver (`785d792`). There is a sale at the start and another at the end.

| Figure | Result |
|---|---|
| p99 of a window outside the sales | About 525 ms in the median, and at most 704 |
| Worst-window p99 of the sale | 646 ms at the start, 760 at the end |
| Steady p99 of the sale | 605 to 629 ms at the start, 591 to 613 at the end |
| Snapshot, once records are sealed | 184 to 198 MiB |
| Resident memory | 365 to 403 MiB |
| Disk | Up to 2.6 GB and **growing**: without an [archive](../../docs/archive.md), blocks and sealed records stay for a day |

### Throughput on one-core validators

There is no loss, and packets have up to 60,000 bytes. The traffic is transfers among 250,000 wallets per shard with a Zipf
exponent of 0.6, so most cross shards. A promoter on one shard adds payments and refunds at half a shard's mean rate, and the
planner moves its buckets. The rate rises in steps, so each figure is **one 10 s window**, not a sustained rate. Latency includes
the wait for the generators' send interval, which at 50 and 100 ms also makes many requests count as sent late.

```sh
mojave host --directory net --prefault-heap-mib 700 --preallocate-log-mib 128 --min-turn-interval-us 10000
mojave cluster-bench load workloads/many-shards.toml ... --dedicated-observer --generator-threads 3 --send-interval-ms 50
```

#### 16 and 48 shards

Each validator is pinned to one core of a 2-core Zen 5 machine, whose tunnel runs on the same two cores. 14 and 30 machines of 4
cores generate the load. The planner moved 27 and 12 buckets. At 48 shards the observer's link had no delay.

| Offered per shard | 16 shards: settled/s | p99, ms | Machine busy | 48 shards: settled/s | p99, ms | Machine busy |
|---|---|---|---|---|---|---|
| 18,200 | 288,438 | 870 | 53% | 853,690 | 794 | 59% |
| 20,500 | 326,639 | 678 | 58% | 976,994 | 860 | 63% |
| 23,000 | 362,259 | 817 | 63% | **1,085,633** | 996 | 67% |
| 26,000 | 413,375 | 1,001 | 67% | | | |
| 29,000 | 458,859 | 1,066 | 73% | | | |
| 32,000 | **503,526** | 1,311 | 76% | | | |

"Machine busy" is for the median machine of validators. **Neither network reached a p99 of 2 s**, so both limits are higher. The
48-shard run ended at 33 million requests, which is about what the history check holds in 32 GiB. No generator thread used more
than 0.37 of a core.

#### Up to 1,000 machines

An earlier build, with a machine of one core for each validator, and 2 threads on each generator.

| Shards | Generators, send interval | Settled/s at a p99 under 2 s | p99, ms | Per shard | The next step: settled/s | p99, ms | Moves |
|---|---|---|---|---|---|---|---|
| 4 | 6, 20 ms | 133,705 | 1,491 | 33,400 | 152,920 | 2,073 | 39 |
| 16 | 21, 20 ms | 409,020 | 943 | 25,600 | 454,601 | 2,831 | 156 |
| 94 | 59, 100 ms | 1,090,406 | 1,029 | 11,600 | 1,612,743 | 2,381 | 5 |

At 4 and 16 shards the next step saturates validators. At 94 the **load generators** are the likely limit: in the last step the
commit p99 was 493 ms and the median validator's machine was 36% idle, while the median generator's was 14% idle and the busiest 6%.

| At about 19,000/s per shard, median validator | 16 shards | 48 | 94 |
|---|---|---|---|
| Offered per shard | 20,000 | 19,000 | 18,400 |
| Share of the core: validator, tunnel | 29%, 12% | 31%, 14% | 31%, 16% |
| Sent: MB/s, packets/s | 6.1, 810 | 6.5, 1,080 | 6.9, 1,320 |

So six times the shards cost a validator about 16% more CPU time and 23% more bytes per transfer.

### How link emulation differs

At 0.5% loss the `[wan]` emulation of `mojave bench` gives about the same p99 as the real network, and a slightly higher
median. These are 30 s of the on-sale's first phase on 3 shards, at 11,250 requests/s with 2 withholding, with one build.

| 50 ms round trip | Commit p50 / p99, ms | Request p50 / p99 | Worst-window p99 |
|---|---|---|---|
| Real 0.5% loss, 10 machines | 139 / 208 | 400 / 588 | 597 |
| Emulated 0.5% loss on one 8-core machine | 152 / 242 | 433 / 630 | 674 |
| The same again | 149 / 223 | 437 / 581 | 602 |
| Emulated, no loss | 149 / 209 | 434 / 568 | 587 |

The emulated runs share one disk and 8 cores, which probably explains their median. Datagrams are lost in the emulation
as they are on a network. **TCP under loss is still slower than its model**
([network.md](../../docs/benchmarks.md#link-emulation)), which matters for clients, for bulk transfers, for the largest proposals and
where UDP is blocked. With `--no-datagrams` on the real network, an earlier build had a median of 622 ms instead of 439.

CUBIC at 0.5% loss carries about 400 kB/s per connection, which is too little for catching up. Sockets therefore request
BBR; check with `ss -ti` that they get it.

### Sizing

[operations.md](../../docs/operations.md#sizing) has the needs of one validator. For a network:

| Question | Measured |
|---|---|
| How many shards? | With one core per validator and no loss, one per 22,000 transfers/s kept the p99 near 1 s up to 48 shards, and one per 11,000 at 94. Under 0.5% loss, only 3,750/s per shard was measured. |
| CPU per validator, without the network stack | 0.16 cores at 3,750/s per shard, 0.3 at 19,000/s |
| Bandwidth at 3,750/s per shard and 0.5% loss | About 16 Mbit/s in, 21 Mbit/s out and 2,000 packets/s each way, per validator |
| Bandwidth at 19,000/s per shard | About 45 Mbit/s in and 55 Mbit/s out, and up to 95 on the busiest validator |
| Bandwidth to clients | 0.8 to 1 kB per request in both directions together, with its certificates and packet headers |
| Load generators | One machine of 4 cores per 37,000 requests/s is 54% busy at 48 shards. [clients.md](../../docs/rust-client.md#cost) has the cost without the tunnel. |
| The history check | 850 bytes of memory and 550 of disk per request, and 136 s on 8 cores for 33 million |

Where packets are expensive, raise `--min-turn-interval-us` first.

An earlier build of protocol 3 had a p99 of 970 ms with a cut-off site, for an unknown reason.

## The gateway and the SDKs

On a 32-core machine, against 2 shards of 4 validators with an emulated 50 ms round trip, in
three runs of 12 s with batches of 100 transfers. They have not been repeated on protocol 3, and they and the CPU figure exclude the gateway's verification of signatures:

| Figure | Result |
|---|---|
| Settled writes/s through one gateway, at a fixed offered rate | 30,580 to 30,610 |
| Latency added to that of the Rust client, p50 | −0.7 to 0.4 ms |
| The same at p99 | −1.7 to 2.4 ms |

On a busy machine at 20,000/s, the gateway uses 43 to 45 µs of CPU per request.

```sh
mojave localnet --shards 2 --emulate-link 50,0,0 --no-planner --no-indexer
mojave gateway
cargo run --release -p mojave-gateway --example measure_gateway -- mojave-network 127.0.0.1:8640 31500 100 12
```

Beside one bot with 64,000 orders in progress for a sold-out event of 256 ranges, 200 other transfers through the same gateway had no timeout, and a p99
of 0.66 and 0.74 s in two runs. Beside duplicates it was 0.49 s, and beside bad signatures 0.73 s. These runs exclude the gateway's verification of every signature and its refusals before that. The round trip was 50 ms, and the load average 20 to 30:
`python sdk/python/measure_bot.py DIR URL sold-out`.

`python sdk/python/measure_calls.py target/release/mojave` times the Python SDK's calls, their routes and the commands for accounts and tickets, on an event with
16 sold tickets and on one with 48,000 in 250 ranges. In one run with a 50 ms round trip, at load averages of 25 to 90, all took under 1.1 s on the small event.
These took longer on the large one:

| Call | Items | Wall time | CPU of the caller | CPU of the network |
|---|---|---|---|---|
| `list_seats` | 96,000 | 11.0 s | 0.7 s | 1.0 s |
| `mojave ticket refund-event` | 48,000 | 10.0 s | 2.2 s | 27.6 s |
| `list_tickets` | 48,000 | 6.5 s | 1.1 s | 0.6 s |
| `mojave ticket show-sale`, before protocol 5 | | 5.8 s | 0.3 s | 0.3 s |
| `submit_batch` of purchases of 8 seats | 6,000 | 5.2 s | 1.0 s | 10.7 s |
| `list_unsold_seats` | 48,000 | 5.1 s | 0.1 s | 0.4 s |
| `mojave transfer --file` | 48,000 | 4.2 s | 4.2 s | 14.9 s |
| `mojave ticket show` | 48,000 | 3.8 s | 0.8 s | 0.3 s |
| `list_statement` | All entries | 1.7 s | 1.3 s | 0.5 s |
| `submit_batch` of listings | 12,000 | 1.6 s | 1.2 s | 2.5 s |

## A handover

`mojave bench` with `replace_validator`, 2 shards of 4, 9,000 requests/s and a 200 ms round trip, on a shared machine with saturated CPUs and disk: the longest commit gap was 3.7 and 8.7 s in two runs,
and 2.3 s without a handover.
