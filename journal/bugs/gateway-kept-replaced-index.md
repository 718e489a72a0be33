# A gateway mixed a deleted SQLite index with its replacement

**Found** by the tester of the indexer, payouts and commands. After a rebuild of the index, a running gateway served the old entries, and refused cursors that it had just issued.

**Cause.** Pooled connections kept the deleted file open, and new ones opened its replacement. A reader also created the file if it was missing, and an indexer went on writing to a deleted one.

**Fix.** Each query opens the SQLite file, and never creates it. Comparing inodes would miss a copy over the same file. The indexer stops when its file is deleted or replaced. Rows that are missing from `entries` are an error too, where they gave a shorter page.

**Cost.** A SQLite query opens a connection and starts with an empty page cache. A statement of one entry over HTTP took 0.56 and 0.66 ms instead of 0.25 and 0.33 ms, in two runs of 1,000 on a busy machine.

**Test.** `reader_follows_a_replaced_file`, `indexer_stops_when_its_file_is_deleted` and `missing_row_is_an_error`.
