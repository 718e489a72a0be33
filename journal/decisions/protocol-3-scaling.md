# Protocol 3 on separate machines

These are the figures that the manual had before release 0.2.0. [time-breakdown.md](time-breakdown.md) has the later ones.

Measurements with `mojave cluster-bench` and `mojave host` ([benchmarks.md](../../docs/benchmarks.md#several-machines)), with default settings, TLS,
signatures, fsync and committees of 10. Unless a row says otherwise, the history check passed and no request was unresolved. Each figure is one run.
The commit is `b07b5ed`, with protocol 3. The figures, also those for [sizing](#sizing), exclude the cost of writing every block and of the [prepare phase](../../docs/versions.md#the-prepare-phase), which withholding causes. The [faults](#faults) and the [upgrade](#rolling-upgrade) were measured on earlier builds of protocol 3.

| Test | Worst-window p99, ms | Goal |
|---|---|---|
| On-sale at 60,000/s, 2 of 10 withholding | **558**, 506, 514 | 550 |
| The same with 3 withholding | 618, 560 | 650 |
| On-sale at 180,000/s, 2 withholding, no archiver | 603 | 700 |
| On-sale at 300,000/s, 2 withholding, no archiver | **1,252** | 1,000 |
| [A sale at 180,000/s on an aged shard](#limits), no archiver | **6,909** | 700 |
| One shard takes 80,000 payments/s, no archiver | **552** | 550 |
| Power loss, wiped disk and cut-off site at the peak | 602 | 900 |
| Rolling upgrade from protocol 2 at the peak | **1,583** | 1,500 |

## Hardware and variance

| Part | Value |
|---|---|
| Machines | 40 virtual ones of 4 cores and 16 GiB, in 4 sites, with 4 validators each. Five to eleven more generate the load, one to three observe, and one runs the archiver and an S3 server. |
| Network | A userspace tunnel on each machine's own cores adds the delay and loss. It carries about 40 MB/s, and costs as much CPU time as the validators do. |
| Round trip | 50 ms between any two machines, also within a site and to clients |
| Loss | 0.5% in each direction, with packets of at most 1,500 bytes |

The hosts are shared and differ in speed, which moves a p99 by 10% and more between runs.

## On-sale

`workloads/on-sale.toml`: 16 shards for 180 s, while one promoter's share rises to 40%. Validators withhold from the start. `--rate-scale` gives the higher rates.

```sh
mojave host --directory net --archive s3://ledger/a --behavior withhold --byzantine-count 2
```

| Requests/s | Withholding | Commit p50 / p99, ms | Transfer | Purchase | Longest unavailability of a moved bucket |
|---|---|---|---|---|---|
| 60,000 | 2 | 134 / 197 | 297 / 401 | 430 / 535 | 226 |
| 60,000 | 2 | 133 / 182 | 300 / 384 | 433 / 526 | 179 |
| 60,000 | 2 | 130 / 178 | 291 / 367 | 426 / 527 | 184 |
| 60,000 | 3 | 139 / 224 | 312 / 455 | 446 / 574 | 243 |
| 60,000 | 3 | 140 / 203 | 311 / 405 | 453 / 573 | 212 |
| 180,000 | 2 | 142 / 205 | 330 / 441 | 485 / 618 | 222 |
| 300,000 | 2 | 192 / 387 | 467 / 815 | 764 / 1,247 | 535 |

A purchase needs 14 one-way delays, or 350 ms. The planner moves 102 to 105 buckets, each in under 5 s.

In `hot-shard-loss.toml` the hot shard makes 14.6 blocks/s. Its worst window is the first, and the others have a p99 of 380 to 405 ms at 80,000 payments/s.

## Limits

- **At 300,000/s** the machines appear to be short of CPU: in an earlier run, one was 85% busy with its validators and its tunnel. The first nine windows stay under 900 ms, and six of the last nine exceed 1 s.
- **A step that saturates a shard.** With no planner, one shard takes 80,000 payments/s for 200 s. Then the planner starts, and at once a sale at 180,000/s, of which
  72,000/s reach that shard. The plan is accepted after 1.8 s, and its moves take 5 to 8.5 s, because their first messages queue behind the shard's receipts. Requests of those
  seconds wait up to about 9 s, and the later windows have a p99 of 560 to 580 ms. Give a sale its opening time beforehand, so that the [planner](../../docs/planner.md#load) spreads the seller first.

## Faults

The peak mix at 60,000/s for 130 s, with the promoter's accounts spread and nobody withholding. The p99 is about 485 ms without a fault.

| Fault | Worst-window p99, ms |
|---|---|
| One machine loses power for 5 s, which discards all writes that were not synced | 484 |
| Another restarts with empty data directories | 491 |
| A site is cut off for 15 s | 602 |

Restarting a whole site leaves some committees no spare voter;
[upgrades.md](../../docs/upgrades.md#restart-a-host) recommends one host at a time.

## Byzantine validators

`byzantine-collude.toml` offers 25,000 transfers/s to two committees of 10 for 300 s here, with 3 faulty members each and one validator per machine. The goal is a p99 within 2x of `withhold`.

| Behavior | p50, ms | p99 | Worst-window p99 |
|---|---|---|---|
| `withhold` | 234 | 390 | 489 |
| `collude` | 263 | 543 | 926 |

Under `collude`, an honest validator's memory grew from about 500 to 900 MiB, and without an archiver its disk by 6 MB/s. On one machine, with 2 of 7 colluding for 540 s, resident memory stayed at or below 1.26 GiB.
A faulty peer can renew a snapshot lease, which retains up to `max_leased_log_bytes` (1 GiB) of the log.

## Rolling upgrade

The peak mix at 60,000/s on a network of protocol 2. One validator of each committee is restarted with the new release every 12 s, and `mojave protocol activate 3` then takes 2.9 s.
Until both ends of a link are upgraded it uses TCP, which is slower under loss.

## Sizing

[operations.md](../../docs/operations.md#sizing) has the needs of one validator. For a network, under 0.5% loss:

| Question | Measured |
|---|---|
| How many shards? | One per 11,000 requests/s keeps the p99 of an on-sale under 700 ms |
| CPU per validator, without the tunnel | 0.18 cores at 3,750/s per shard |
| Bytes that a validator sends | 2.5 MB/s at 3,750/s per shard, 10 MB/s at 19,000/s, and about 20 MB/s on a shard that takes 80,000 payments/s |
| Load generators | Five machines of 4 cores offer 180,000 requests/s. [clients.md](../../docs/rust-client.md#cost) has the cost without the tunnel. |
| The history check | 650 bytes of disk and 12 µs per transfer, which [several machines can share](../../docs/benchmarks.md#the-cost-of-the-check) |

Where packets are expensive, raise `--min-turn-interval-us` first. Protocol 3 has not run on more than 16 shards;
[earlier-measurements.md](earlier-measurements.md#throughput-on-one-core-validators) has earlier runs on up to 1,000 machines.
