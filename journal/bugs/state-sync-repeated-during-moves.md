# A state sync repeated for as long as buckets moved in

**Found by** the tester of the core.

**Symptom.** An empty validator behind 4 Mbit/s was not ready after 361 s and three snapshots, while one small bucket moved into its shard every 20 s.

**Cause.** A lease kept the log after the snapshot, but not the staged copies that its replay needs. The replay stopped at the first move, and the next sync missed the next one.

**Fix.** While a peer has a lease, a copy stays as long as that log. The same validator was ready after 80 s and one snapshot.

**Cost.** A peer with a lease, also a faulty one, retains up to 1 GiB of buckets in 32 checkpoints. Those of large buckets keep tables that compaction has replaced; that space was not measured.

**Open.** A sync that misses more than that is still repeated, like one that misses over 1 GiB of log, or whose peers [lack disk space](leased-copies-filled-disks.md). With a move every 1 to 2 s, the same validator was not ready after 271 s.
Some limit must stay, because a faulty peer can renew a lease forever. A higher one for small buckets needs a limit on open checkpoints, since a served one stays open until its deletion.

**Tests.** `a_lease_keeps_the_bucket_that_its_log_needs_until_it_expires`, `a_lease_keeps_no_bucket_above_its_size_limit`. `a_lease_keeps_33_separately_staged_buckets` is expected to fail.

[Certified checkpoints](../decisions/certified-checkpoints.md) keep every bucket since the checkpoint without a lease, and the limit of 32 now counts only large buckets. That test passes.
