# Does a restore's duration grow with age?

This was a known issue: the author of the restore, a model, had measured 38 s at an age of 2 minutes and 90 s at 10.

One network of 2 shards of 4 with 100,000 accounts ran for 30 minutes at 1,500 transfers/s. Copies of its archive were restored without any disk, from tmpfs, once each, at a load average of about 70 on 32 cores.

| Age in minutes | Replayed blocks | Live volumes | Restore | CPU time |
|---|---|---|---|---|
| 2 | 655 | 0 | 1.7 s | 2.9 s |
| 5 | 2,171 | 22 MB | 4.0 s | 6.7 s |
| 10 | 3,078 | 61 MB | 5.0 s | 8.8 s |
| 15 | 3,587 | 100 MB | 5.7 s | 8.8 s |
| 20 | 735 | 139 MB | 3.0 s | 3.4 s |
| 25 | 2,185 | 177 MB | 4.3 s | 6.7 s |
| 30 | 2,947 | 216 MB | 5.3 s | 8.4 s |

So the time follows the commits since the last checkpoint, as designed, and the two earlier runs differed in those.

**One step did grow.** The plan read every byte of the live volumes, to replace damaged parts. They grow by 87 bytes per request for the record retention of a day, which would be 450 GB at 60,000 requests/s.

**Fix.** Where no disk of a shard is left, nothing could replace a part, so the plan only lists the parts. It still reports a missing one. The rehearsal and `archive verify` read them all.

**What remains.** With a surviving disk the plan reads that shard's volumes, and its segments back to the survivor's oldest block, because that disk is about to be replaced. The retention and the deletion delay bound both.

**Test.** `archived_volume_has_the_pages_of_its_file_and_every_lost_or_damaged_object_shows` covers the listing. No test measures the time.
