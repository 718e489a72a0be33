# Structure of the history checker

## Problem

Every benchmark ends with a check of its whole history: 11 million requests on 16 shards for the on-sale, and about
15 million on one shard for the peak workload. The budget was 40 s and 20 GB. The simulator runs the same check after
each of its seeds, where it must cost little more than the signatures.

## Options

| Option | Verdict |
|---|---|
| One sequential model of the whole network | Not built. It needs a global order of blocks, and it uses one core. |
| One model per shard, epoch by epoch, handing buckets over | The first plan; not built. The one-shard workload would still use one core, and the model would need its own handoff logic, which is the logic under test. |
| One model per bucket, across its owners | Chosen. |

Every entry touches one account and carries the receipt that it applies, so a bucket's replay needs nothing from
another bucket. A bucket has one owner per epoch, so sorting blocks by (epoch, shard, height) orders its entries. The
model then has no move at all: a record or ticket that a move left behind shows as a wrong entry. The receipts that
the model emits are matched with those applied afterwards, by a 128-bit hash.

Matching alone would accept a credit that precedes its debit, or two that pay for each other. The matches therefore
become edges between blocks, and the graph must be acyclic. The same graph gives the real-time check across shards:
a client that saw a credit proves that the debit's block was certified, and one that saw an activation proves it of
the cut. This is what catches an old owner that serves a read from just before the cut.

The first version kept its input encoded in memory, and its joins sorted 12- to 32-byte references.
[streaming-check.md](streaming-check.md) describes what replaced that. The figures below are the first version's.

## Measurements

The example `measure_check`, on 32 cores with a load
average of 13 to 21 from other work, one run each. The history is transfers with Zipf 0.6 and two outcomes per
request. Memory is the peak of the whole process, input included.

| Shards | Wallets | Requests | Check | Memory |
|---|---|---|---|---|
| 16 | 30,000,000 | 11,000,000 | 22.3 s | 9.4 GB |
| 1 | 1,875,000 | 15,000,000 | 18.5 s | 12.4 GB |
| 2 | 100 | 200 | 5.7 ms, one thread | |
| 2 | 100 | 20 | 1.7 ms, one thread | |

A single hot bucket is still replayed on one thread; that case was not measured.

## What the log does not determine

The model accepts two results in exactly four cases, and never an arbitrary one.

- `route_congested` depends on channel backlogs, which entries do not show. Any order may be returned with it.
- `BucketActivated` has no position within its block, so a receipt that directly follows its request there was either
  applied at once or parked. The entries are the same, and either set of records is accepted.
- A handoff may carry the watermark of the block before the cut or of the block after it.
- An entry does not name its signer. If both keys of an account signed one body, either may have been used.

## A wrong guess

The first model answered a look-up of a pruned record with "no record". Execution refused it as `outcome_unknown`.
Execution was right: "no record" reads as "never executed" and invites a second payment.
