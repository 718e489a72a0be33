# The indexer exited with 1 on a full disk

**Found** by the tester of clients and connectors. The documented code is 74.

**Cause.** The errors of SQLite and PostgreSQL became text, which hid their kind.

**Fix.** A full or failed disk is kept as an I/O error, for both databases.

**Cost.** None.

**Test.** `test_indexer_exits_with_74_on_a_full_disk`, on SQLite.
