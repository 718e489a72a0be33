# A validator that has flooded its peers downloads a snapshot slowly

**Found by** the [runs under `collude`](../decisions/reports-without-a-fix.md#stalls-and-slow-recoveries). **Partly open.**

**Symptom.** After its attack, a faulty validator needed up to 97 s for a snapshot.

**Cause.** A peer charges a read 64 times if it starts below the highest key that this validator has read of that snapshot. One read of the last rows, as in that flood, thus made a whole later download count as repeated.
In the test, it took 24 times as long. The debt itself is bounded, since no read starts without credit. Whether this explains all of the 97 s was not measured.

**Fix.** Once the repeated reads exceed the first ones, and those cost at most 16 MB, the first ones are charged 64 times too, and a new pass starts. Repeated rows are served no faster than before.

**Cost.** That charge can pause a download for up to 4 s.

**Open.** A validator that has really read more of the same snapshot gets 4 MB/s from each peer until it has passed those rows. Its requests equal those of a faulty validator that downloads
again and again, which that limit must keep from using its peers' disks. A newer snapshot is served at the full rate.

**Tests.** `a_peer_that_has_read_only_the_last_rows_of_a_snapshot_downloads_it_with_its_whole_budget`. `a_peer_that_has_read_most_of_a_snapshot_downloads_it_with_its_whole_budget` is expected to fail.

With [certified checkpoints](../decisions/certified-checkpoints.md), a pass also ends once the validator has read nothing for as long as that pass takes at 4 MB/s.
