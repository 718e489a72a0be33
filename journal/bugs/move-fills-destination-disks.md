# A move filled its destination's disks

Found by the tester of moves, channels and sealed records.

**Symptom.** A bucket of 60 MB moved to validators with 45 MiB free. All of them exited at every start, also after the move's abort.

**Cause.** Staging ignored the free space, and wrote faster than the disk pressure was measured. A start then needed space for a MANIFEST before it
removed the unfinished table.

**Fix.** Each measurement gives the downloads a budget, and they request no chunk beyond it. A move leaves 1.5 times the reserve that the state
will need with its buckets. A state sync or a required bucket leaves a quarter of the reserve. A start removes unfinished tables first.

**Cost.** A move waits if its destination has less than that margin, although the bucket alone would fit.

**Test.** `moves::staging_stays_within_the_disk_budget_until_it_grows_or_the_bucket_is_required` in `mojave-sync`, and
`move_that_uses_its_whole_budget_causes_no_refusal` in `mojave-validator`.
