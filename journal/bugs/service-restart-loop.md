# A service with an outdated genesis restarted for ever

A gateway, an indexer or an archiver runs its own command again when the ledger adds or retires a shard. At its start it waits 2 s for the
control shard to name the shards. With a `genesis.json` that lacked an added shard, and a control shard that was down or slower than
that, it started with the old shards, learned of the new one from another shard, and restarted without that knowledge. In the
reproduction, a gateway answered none of 12 calls in 60 s while two shards ran.

A longer wait would only move the limit, and an unlimited one would keep a gateway from serving the other shards. So the process now passes
the governance that it knows to its next run, in a memory file, and each restart knows more shards than the one before.

Until that restart, the gateway's clients already follow the new shard. The gateway indexed its outages and the index's progress by that
shard's id, and aborted. An unknown shard now has no outage, and its history is unavailable.

The tests are `real_network_requires_a_valid_credential` and `read_is_answered_while_its_owner_is_a_shard_that_the_gateway_has_not_started_with`.
