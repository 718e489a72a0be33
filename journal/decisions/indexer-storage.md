# The indexer's account index

## Problem

60,000 transfers/s are 120,000 entries/s, and a statement needs them by account. Appending the rows is sequential. But
among 30 million wallets, a B-tree index on the account puts nearly every entry on a different page once the index has
more pages than a commit has entries. Each commit then writes about a page per entry, to the log and to the file.

## Measurements

`measure_index` generates transfers over 16 shards between 30 million wallets, one in eight to the same account. Other
work kept the 32-core machine at a load of 40 to 75 during all runs. Rates are transfers/s for successive parts of a run.

| Index | Database | Parts | Rates |
|---|---|---|---|
| B-tree on `account`, added to the design below | SQLite | 1 million each | 49,000, 27,000, 21,000, then stopped at 150 s |
| Sorted runs | SQLite | 2 million each | 232,000, 182,000, 223,000, 194,000 |
| | | | 230,000, 218,000, 221,000, 190,000 |
| Sorted runs | PostgreSQL 15, TLS | 2 million each | 106,000, 117,000, 120,000, 109,000 |
| | PostgreSQL 15 | | 137,000, 127,000, 117,000, 92,000 |

The B-tree missed the target in its first million and kept falling. Nothing was measured beyond 8 million transfers.

## Choice

Entries stay plain rows, so SQL users can read them. Only the index is packed: 158 postings of 25 bytes per row, one
sorted run per commit, eight runs of a size class merged into one. A merge moves a key range per commit, in the same
transaction, so there is no background thread, no stall for a large merge and nothing to recover after a crash.

Rejected without measuring:

- One B-tree per time slice. A statement of a quiet account would probe every slice, and there are 10,000 a day.
- A linked list per account. Its table of heads takes the same random writes.
- A partitioned hash table. A busy account makes one row grow without bound.

## A wrong guess

The first reader made one query per run and one per entry, some 140 per page. On SQLite that took 0.35 ms, so it looked
fine. On PostgreSQL with TLS, 10,000 pages did not finish in about 130 s, which is over 13 ms each on loopback, and a
remote server would have missed the 50 ms target. Now one query fetches the first page of every run, only the runs that
can still contribute are read further, and one query fetches the entries.

| Page of 100, account with 1,000,000 entries | Before, p50 / p99 | After, p50 / p99 / maximum |
|---|---|---|
| SQLite | 0.35 / 0.67 ms | 0.21 / 0.40 / 9.4 ms |
| PostgreSQL | Mean over 13 ms (with TLS) | 1.1 / 3.3 / 8.2 ms (without) |
