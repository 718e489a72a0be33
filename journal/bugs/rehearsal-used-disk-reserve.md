# The daily rehearsal filled the validators' disk

**Found by** a model that ran the old restore's cases under protocol 5. It is the second half of [an earlier bug](failed-snapshot-leaves-disk-full.md), whose test ran only under protocol 4.

A rehearsal replays all shards in the host's directory. With less free space than their state, it wrote until the disk was full, and the validator left consensus.

Only the replay of entries had a `DiskReserve`. The rehearsal now reserves space before it ingests genesis, a checkpoint or a bucket, and checks the reserve before each commit.
It holds a lock while it ingests, since parallel shards would each count the same free space. So a rehearsal beside validators ingests one shard's rows at a time, and derives the rows of genesis twice.

`rehearsal_stops_before_it_uses_the_disk_reserve_of_validators` is the earlier test, under the newest protocol.
