# The block cache hid a flipped bit from the scan of a checkpoint

**Found by** a tester of the backup, a model, on real processes. The scan at a start missed one flipped bit in 12 of 16 trials. `mojave restore` exited when it read such a block, and the plan kept waiting for that host.

**Cause.** All databases of a process share one block cache, and RocksDB derives its keys from a table's unique id. A checkpoint links the tables of the current state, so the scan got each block that the state had read from memory.
A checksum error in any read stopped the process and marked the disk as lost, also in a restore, for which the log of that disk may be the last copy.

**Fix.** The scrubber opens the checkpoint again without a block cache, for its passes and for a manifest that stands in for one. A host's restore reads the same way, and a damaged block only ends that read.
The plan verifies each chunk by its digest, so it takes those rows from another source, or an earlier checkpoint.

**Rejected.** No cache for any checkpoint: exports of small buckets seek in every table, which the cache keeps cheap. That was not timed.

**Cost.** Each job of a pass opens the checkpoint once more. The kernel's page cache can still hide damage to the medium until it evicts the page.

**Test.** `uncached_reader_finds_a_flipped_bit_in_a_cached_block` shows that the ordinary reader still returns every row.
With 3 s per start, the tester's probe missed 8 of 16 flipped bits before the fix, and 0 of 48 after it. With its original 1 s on a busy machine, it missed 12 of 16 before and 8 of 16 after,
all 8 on one set of disks.

## The remaining misses

A later probe flipped a bit at each of 14 offsets of one validator's largest table, and waited 5 s.

| The disk | Found | Time from the start |
|---|---|---|
| Before any seal | 14 of 14 | 0.1 to 0.3 s |
| After two seals | 10 of 14 | 0.6 to 1.7 s, which grew with the offset |

So 1 s was too short on an older disk. The other four were all in the first third of the table, which the scan had passed, and the checkpoint still matched its certified root.
They appear only once the table's records are sealed, so we infer that those blocks hold only rows that the checkpoint no longer has. No restore or state sync reads them.
