# Services exited for conditions that pass

**Found by** the testers of reconfiguration and of the clients' record, both models. The outage of the database and the failed restart of the archiver were found by reading.

| Symptom | Cause | Fix |
|---|---|---|
| An indexer that had followed an added shard exited at every start while shard 0 was down | It fetched every shard of its database, but knew only those of `genesis.json` | Services store their view in `known-network.json`. Without that file, the indexer fetches the shards that it knows. |
| With a credential of a new operator key, the archiver and the indexer exited while one shard was down | That shard had missed the change, and any refusal was final | Only shard 0 decides the roles of keys, so only its refusal is final |
| The indexer exited when PostgreSQL restarted or paused, or SQLite was locked for 30 s | Every database error was final | It connects again and reloads its progress. It creates no table then, since a `pg_restore` may be running. |
| An archiver that restarted itself exited if its store was down | A restart was treated like a first start, at which a failure means a wrong option | It repeats the restart |
| A restart for an added shard forgot the handovers | Only the governance was inherited | The view includes them |
| "failed to spawn thread" at a restart | The kernel refuses new threads during `exec`. The panic was listed as harmless, but a release aborts on a panic. | A panic waits for `exec` to end its thread |

**What still ends a service.** A refusal by shard 0, a `genesis.json` from before a restore, a full, failed or damaged disk, a broken chain, a gap, a second indexer, and storage that is unusable at the first start.
f+1 validators of shard 0 that all lag behind a change of keys would still end it.

**Cost.** A service writes one file beside `genesis.json` after each change, and warns if it cannot. An indexer whose role has lost a privilege now logs and fails `/ready`, instead of exiting.

**Tests.** `indexer_exits_after_added_shard`, `new_credential_stops_archiver`, `database_outage_stops_indexer`, `added_shard_stops_archiver_without_store` and `restarted_gateway_forgets_handovers` in `tests/bugs`, and `restart_survives_threads_that_spawn_threads`.
