# Cancelling and storing events

## Cancellation

Only the issuer's shard knew of a cancellation. A ticket with a face price of 4,000 was still resold for 9,000, and its buyer lost 5,000.

| Option | Cost | |
|---|---|---|
| Each resale, listing and redemption asks the issuer | 6d or 12d more for each, and load on the issuer's bucket | Not built |
| One message visits the shards in turn | No state, but 6d per shard, and a stopped shard hides the cancellation from all later ones | Not built |
| Broadcast, with the channel's acknowledgement as the confirmation | No new message, but acknowledgements are sent lazily | Not built |
| **Broadcast, with a confirmation message** | 12d per cancellation, and one cached look-up per resale | Chosen |

Channels are FIFO, so one counter per peer tracks all pending cancellations. They belong to the shard and not to the issuer's bucket,
so a move needs no special case: the final receipt is routed like any other.

Every shard stores 26 bytes per cancellation for good, so issuers have a quota. A lifetime quota would at some point make refunds
impossible; 10,000 per day are 260 kB per shard.

## Ranges

An event was one row, so its 256th range rewrote 8.7 kB. The undo log also counted 160 bytes per row whatever its size, so its budget
of 32 MiB held far more. One account that issued a million ranges took a validator to 1.9 GiB.

One executor on RocksDB with synchronous flushes, a million requests, one run each on a busy machine:

| Case | Peak resident memory | Time |
|---|---|---|
| Ranges, with only the undo log's accounting corrected | 429 MiB | 15.4 s |
| Ranges, also in pages of 16 | 422 MiB | 6.9 s |
| Transfers, for comparison | 213 MiB | 1.9 s |

So the accounting is what bounds the memory, together with the write log's limit of 192 MiB. Pages cut the mean write from 4.4 kB to 0.3 kB,
and with it the forced snapshots. A row per range would write least, but a purchase would then need up to 256 look-ups instead of 17.
A quota on issuing was rejected: it would stop a large seller and not many small accounts.
