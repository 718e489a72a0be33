# A gateway refused connections or exited when a shard was added

**Found by** a tester of public use, a model.

**Symptom.** After an addition, a gateway refused connections for 2.2 s. If its last TLS renewal had failed, it exited.

**Cause.** It closed its socket, drained its calls and replaced its process. The new run read the TLS files, the token file and the credential again, and took an unusable one for a wrong option.

**Fix.** The process stays. A new server with the current shards takes over the same socket, certificate and tokens before the previous one drains. The indexer and `mojave localnet` do the same.
Passing the socket and the key to the next process was rejected: new connections would still wait for the drain, and each further file would need the same treatment.

**Cost.** Both servers run for up to 2 s.

**Test.** `added_shard_exits_gateway_with_bad_renewal` in `tests/bugs`
