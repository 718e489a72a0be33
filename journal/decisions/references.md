# References

## Problem

No request could name its order or card charge, and the index could not find a request. Worse, a backend could not make a top-up idempotent. A request id derived
from the processor's id is refused once its time is older than `record_retention_ms`, a day by default, while processors repeat a webhook for three. And if the first try lacks funds,
its rejection is the id's outcome for good.

## Where the reference lives

| Option | Bytes without a reference | Verdict |
|---|---|---|
| A new field with a Borsh option | 1 per request and entry, and every released digest changes | Breaks released signatures |
| An operation that wraps another | 0 | Every `matches!` on an operation would silently miss a wrapped one |
| Only in the first entry; the index copies it to later hops | 0 | Needs another table and one more query per page, and a proof of the last hop would not show it |
| **A tagged prefix of the operation, the receipt's body and the entry's step** | 0 | Chosen. It is how a payout's slot already travels, and the index needs no state. |

With a reference, a request and each of its entries grow by 20 bytes. Its first receipt and its record also lose the implied digest, since their compact forms have no room for it.
The cost is three codecs that are written by hand, which the SDK generator knows by name.

A request without a reference is not quite free. Cachegrind counted the instructions of `transfer_benchmark 4 40000 2000`, as the difference between 30 and 10 blocks, so with the generation of requests:

| Commit | Instructions per transfer before | After |
|---|---|---|
| References | 52,467 | 52,804 |
| [Account controls](account-controls.md) | 52,819 | 52,874 |

Five concurrent timed runs on a busy machine gave 1.9 to 2.4 µs of execution per transfer before references and 2.1 to 2.6 µs after. The 337 instructions have not been traced.

## Paying once

| Option | Verdict |
|---|---|
| A `Payout` whose batch is the processor's id | Works today, but stores two rows per top-up and stops at a million per payer |
| A `TransferOnce` operation | Chargebacks, purchases and carts need the same, so each would get a twin |
| A longer retention | Keeps every request's record, and still loses the id to a rejection |
| **`is_unique` on any reference** | Chosen: one row per success, and one rule that frees it on any rejected hop |

The code is part of the key, so a charge's id can name both its top-up and its chargeback. The row has 8 bytes of the operation's hash. Without them, a second webhook with another amount would
look like a harmless duplicate. Operations that end on the counterparty cannot free a claim, so they are rejected rather than given a weaker promise.

Refusing a duplicate until the first request is final was considered. The sender's bucket never learns that a credit has settled, so that would add a hop to every top-up. The claim's read gives the first id instead.

A claim is permanent and a transfer is free, so it uses a state unit.

## Finding a request by id

A posting per entry would add half again to a transfer's two postings if only first hops had one, and double them for all hops: 50 bytes, on every request. Scanning the sender's
statement costs nothing to write, but has no bound for a busy account or an unknown id.

Ids start with a time, and neighboring entries have similar ones. So one posting says that the next 256 entries have ids of one 256 ms interval, and the database compares the keys in those spans.

`measure_index` with a million transfers on SQLite, with ids of 64,000 transfers/s. Both builds ran at the same time on a busy machine, three times.

| | Without | With |
|---|---|---|
| Postings, with the buckets' and the copies of running merges | 3,831,690 to 3,832,326 | 3,839,957 to 3,840,593 |
| Transfers/s, slowest quarter | 74,880; 68,473; 69,253 | 71,605; 67,269; 72,740 |
| Look-up by id, median | | 7.9 to 10.2 ms |
| Look-up by id, maximum | | 28 to 39 ms |

That is 0.2 bytes per transfer. At a few requests per second, each request does get a posting or two. A sender who dates many ids to one interval slows the look-ups of that interval, and no others.

A reference's postings are keyed by its sender too. Otherwise anyone could bury another's order under entries with the same reference.
