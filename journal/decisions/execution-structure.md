# Splitting the executor

## Problem

`Executor` had 130 methods in 18 files, and each could touch every field. The addressee of a request's receipt came from
`Operation::get_counterparty`, which ended in a wildcard: a new operation without an arm there debited its sender and dropped the receipt.

## Options

| Option | Result |
|---|---|
| One context struct passed to every component | Not built. It is the same large object under another name. |
| Rules that return all their writes as effects | Not built. It allocates per step, and `write_set_hash` covers the order of writes, so protocol 1 fixes that order. |
| **Components that own their fields and take the rest as parameters; rules behind a trait with static dispatch** | Chosen |

The fixed order of writes left one mark. A receipt's record is written after its tickets and before its balance, so the rules return
the balance change and the caller applies it.

## Measurements

Instructions under callgrind for the whole of `transfer_benchmark`, 200,000 requests, release profile. They include its setup and
request generation, which did not change.

| Arguments | Before | After |
|---|---|---|
| `1 50000 2000 100` | 8,813.6 M | 8,765.3 M |
| `4 50000 500 100` | 9,380.1 M | 9,333.3 M |
| `4 50000 500 100 150000` (purchases) | 15,690.5 M | 15,324.0 M |

The same change made the bucket tables fixed-size arrays and encodes a row straight into the write log. Their shares were not measured separately.

The fixture covers one short history, so the random-traffic test also ran 60 seeds under protocol 1 on the old code and on the new,
with the rules of protocol 2 present but inactive. All 174 shards ended with the same header hash and the same rows, after 79,060 blocks.
The first comparison differed on 90 shards; the cause was the test harness, which had begun to sign plans with other expiries.
