# A write of a moved account waited for its silent first shard

**Found** by the tester of clients and connectors. Each command took 11.7 s, and a gateway answered `timeout` five times. If that shard's time had been ahead, every new id was refused as too old.

**Cause.** A submission read the ownership map only at its second timeout, and followed it at the third. `synchronize_id_clock` asked only the owner in genesis.

**Fix.** A submission to a silent shard reads the map from another one at its first timeout, and follows a new map at once. `synchronize_id_clock` asks the other shards after a third of its wait.

**Cost.** While a shard is silent, up to 20 reads of the map per second and client.

**Tests.** `bucket_that_left_a_dead_shard_is_found` and `id_clock_follows_an_account_that_has_left_a_silent_shard`.
