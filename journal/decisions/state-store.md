# The state store

## Problem

CPU per transfer is a headline figure, and writing rows through RocksDB's memtable costs 4 to 5 us each, more than executing a transfer.
Ten validators of a shard on one machine must also share their genesis files, and a 3 GB bucket must be written once, not compacted.

## Design

Every write is the ingestion of a sorted table. A flush appends its metadata as the last row of its table, so it is atomic without a WAL.

All figures are from `measure_store` (1.9M accounts in 256 partitions; one account row and one record per transfer; a checkpoint per
flush). They include the generation of the rows. Each is one run on a machine at load 35 to 110, so **ignore differences below 30%**.

### Compaction, at 400,000 transfers/s for 40 s

| Style | CPU us per transfer | Written bytes per transfer | Scan, us per row |
|---|---|---|---|
| None | 0.47 | 172 | 3.9 |
| Universal, from 32 runs | 1.76 | 269 | 0.71 |
| **Universal, from 12 runs** | 2.17 | 329 | 0.58 |
| Leveled, from 4 files | 2.83 | 523 | 0.39 |

Compaction is three quarters of the cost. Every flush spans the whole key range, which is the worst case for leveled compaction.
32 runs are cheaper than 12, but each run is a filter probe in every read that misses, and slows the scans of state sync. At 25,000/s,
where a flush follows 15 s, the cost was 1.2 us over 180 s and 1.5 us over 900 s, with a peak of 2.0 GB on disk, checkpoints included.
A size amplification limit of 100% or 200% in place of 400% changed neither (1.8 and 1.9 GB).

Not built: records in a column family of their own with FIFO deletion, which would never be rewritten. The C API cannot ingest into
two column families atomically, and a record without its balance change is a wrong answer.

### Point reads, at 25,000 transfers/s for 180 s

| Option | Genesis, us | Afterwards, us | Peak RSS, MiB | CPU us per transfer |
|---|---|---|---|---|
| 4 KiB blocks, 10-bit filters, no block cache | 4.4 | 16.2 | 40 | 1.16 |
| The same, reading each new table into the page cache | 5.2 | 7.4 | 40 | 1.85 |
| ... with a hash index in each block | 5.6 | 8.1 | 40 | 1.80 |
| ... with 2 KiB blocks | 5.7 | 5.9 | 47 | 2.06 |
| ... with 16 KiB blocks | 6.1 | 9.4 | 37 | 1.68 |
| ... without filters | 5.9 | 12.5 | 20 | 1.72 |

Only the filters matter. The surprise was that `SstFileWriter` evicts what it writes from the page cache, and the C API cannot turn that
off: a read of a row that was flushed recently goes to the device, at 60 to 100 us. Genesis tables are therefore read back once. Flushes
are not, because that added 0.7 us per transfer and the executor still has those rows in its own cache.

Memory-mapped reads were rejected without a measurement: a scan of a 3 GB bucket would count as resident memory. An explicit readahead
of 128 KiB did not speed up scans (0.18 against 0.12 to 0.21 us per row).

### Where chunks land

RocksDB ingests a table into the lowest level where its range overlaps no file, provided that no higher level has a key in the range.
In level 0, each of a bucket's 750 chunks would be a sorted run, and compaction would rewrite the 3 GB several times. Move partitions
lie between the genesis partitions and the shard's, so no table of the last level may span that gap. Four things keep it open: a
partitioner on the first two key bytes, the same split in genesis and in snapshot chunks, and a marker row that keeps a table of merged
small buckets out of the last level. A test ingests 100 chunks after a full compaction and checks that they stay as they are.

Moves that finish out of order can still leave a compacted table across a partition that is staged later. That costs compaction only.

### Bounding filters and indexes

Without a block cache they all stay in memory, at about 2 bytes per row: over 4 GB for 25,000 transfers/s with the default retention of
24 hours. They are now partitioned and live in a cache of 192 MiB. Ranges of three alternating runs at 25,000/s, at load 75 to 160:

| Filters and indexes | Genesis read, us | Read of an absent key, us | Peak RSS, MiB |
|---|---|---|---|
| Always in memory (two series) | 4.6 to 6.3 | 1.4 to 2.4 | 40 |
| Cached, every read fills the cache | 6.8 to 9.4 | 3.2 to 4.6 | 175 |
| **Cached, one read in 32 fills it** | 6.0 to 9.7 | 2.8 to 4.5 | 74 |

The bound costs about 2 us per read, which is rare. The first plan was that no read would fill the cache, since a new table loads its
own partitions. The source showed that a table found at a restart does not, so its filters would have been read from the file forever.
A state larger than the cache was not measured.
