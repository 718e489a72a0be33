# Closing the books, retention and partitions

Three things kept a marketplace from running on the index. A sum of all past balances, read one by one, was 8.5% short of the supply in one trial, since money in flight is in no account,
and would have taken 10 hours for 30 million wallets. Table `entries` would reach PostgreSQL's 32 TB in about 15 days at 60,000 requests/s. And SQL users had to decode `entry` themselves.

## All balances at a time

| Option | Cost | |
|---|---|---|
| Scan `entries` from genesis | Grows with age: a month at that load has 3×10^11 rows | Rejected on paper |
| A table of current balances, and undo later entries | A random update per entry, which the postings exist to avoid. An old time still needs a long scan. | Rejected on paper |
| One look-up per account in the postings | 30 million accounts times about 40 runs | Rejected on paper |
| **Snapshots, and a scan from the last one** | 17 bytes per transfer, and each entry is read once more | Chosen |

A snapshot follows four entries per account, so its cost per entry is constant and an export scans at most that many. It is a cut by sequence number, with the highest time of its entries, because shards' times
interleave in the feed. The money in flight is kept per request, as minus the sum of its balance changes. Balances come from the entries' `balance`, so the sum's equality with the supply is a real check, and not a remainder.

The indexer builds a snapshot in steps between its commits, on its one connection. A second writer would starve behind SQLite's lock during a catch-up.

The same snapshot is the retention's opening balance, so there is no second mechanism. The postings of cancellations stay, since they are the only record that hides an event's listings and lets `refund-event` proceed.

## Partitions

Declarative partitions need a new parent table. An existing `entries` would have to be renamed, taking users' views with it, and scanned to be attached. With inheritance it stays the first partition as it is.
Inheritance locks every child in each query, which matters with thousands of them; at 3 TB each there are few. The retention deletes rows, and drops a child only once it is empty, so it is exact in small databases and in SQLite too.

## Measurements

`measure_index` with 30 million transfers between 30 million wallets, PostgreSQL 15 with default settings and its files in memory, one run, no LTO, at load averages of 30 to 120 on 32 cores:

| Figure | Value |
|---|---|
| Indexing, by quarter | 43,253, 41,831, 39,481 and 46,605 transfers/s |
| 30 million balances, 6.3 million entries after a snapshot | 42 s |
| The same, 36 million entries after it | 116 s |
| Peak memory | 1.2 GB |
| Bytes per transfer | 662 in `entries`, 244 in `posting_pages` before a vacuum, 17 in snapshots |

The longest scan for 30 million accounts has 120 million entries. Extrapolated from those two times, it takes about 5 minutes on such a busy machine.

Of about 11 µs per entry, 6.3 were the `COPY` of `entries`, 2.3 the postings and 1.5 the snapshot's read. We guessed that the library's writer, which sends 4 kB at a time, limited the `COPY`.
Our own encoder with 64 kB messages gave 52,000 to 71,000 transfers/s against 52,000 to 66,000, run at the same time. So the server's parsing of 18 columns is the limit, and we removed that encoder.
Not tried: feeding the snapshot from the commits instead of reading them again, which could save the 1.5 µs.

Before these changes, 8 million transfers were indexed at 182,000/s in SQLite and 92,000/s in PostgreSQL, with 370 and about 640 bytes each, on a less busy machine.
SQLite then followed 4 shards at 65,000 transfers/s with half a core, at most 0.6 s behind.
