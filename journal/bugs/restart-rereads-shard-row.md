# A restart read the shard row thousands of times

Found by the tester of consensus and durability.

**Symptom.** After 7 quiet minutes, a restart took 198 s and ended in a loop of state syncs.

**Cause.** Opening the executor seeks 4 times per bucket. A seek reads one block of every table, and in a small flush that is mostly the block with the
shard row of 400 kB. Scans never filled the block cache.

**Fix.** One scan in 32 first loads the blocks at its start into the cache. Caching all that scans read would fill the cache with rows that the
executor holds anyway. A restart with 28 such tables now took 1 s.

**Cost.** One more seek per 32 scans.

**Test.** `store::short_scans_do_not_read_a_large_row_of_every_table_each_time` in `mojave-storage`.
