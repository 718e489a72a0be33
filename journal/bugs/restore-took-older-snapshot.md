# A restore took an older snapshot after a clock jump

**Found by** the tester of the operator's tools.

**Symptom.** One shard's clocks had been 9 minutes fast. A restore then started from an older snapshot, ended at a gap that the newest one had passed, and offered only to discard 110 settled payments.

**Cause.** A snapshot's directory is the highest ledger time of its shards, which stands still after a correction. Of the manifests in one directory, only that with the lowest digest was read.

**Fix.** All are read, and tried in descending order of their blocks. The archiver's `snapshot_height` follows the same order.

**Cost.** One read per manifest in that directory.

**Test.** `snapshots_of_one_ledger_time_are_ordered_by_height`.
