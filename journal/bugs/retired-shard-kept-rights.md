# A retired shard kept three rights

**Found by** testers of reconfiguration, of the earlier leads and of the core, all models, on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| One of its keys announced addresses, each of which started an epoch on every shard | The check took a key of any committee | Protocol 6 refuses the keys of a retired shard | `key_of_a_retired_shard_announces_no_address_from_protocol_6`, and the script `retired_key_announces_address` |
| With one of two shards retired, 70 orders/s under a rate of 100/s were rejected as `oversubscribed` | A rate was divided by all shards that had ever existed | Protocol 6 divides it by the shards that own a bucket, which also leaves out a drained or newly added one | `shards_without_a_bucket_get_no_share_of_a_rate_from_protocol_6` |
| Its running validators served their history to a credential that was revoked after the retirement. A replaced member did the same. | Revocations travel in epochs, which neither executes any longer | They ask shard 0, and refuse what f+1 of its validators refuse. The [decision](../decisions/unknown-peers.md) has the options. | The scripts `retired_shard_accepts_revoked_credential` and `former_member_accepts_revoked_credential` |

The first version of the third fix missed two cases. A tester, a model, showed that a former member of shard 0 asked only its own committee, of which two more handovers left too few. It now takes the newest committee as its peers from the second handover on.
Reading showed that a member that was down during its replacement never asked, and counted its refused connections as a quorum. A validator now starts the exchange of handovers on each connection from an unknown key.
The script `returning_former_member_accepts_revoked_credential` has both cases.

A validator that was down for the whole drain of its shard never contacted shard 0, and would have dropped its reports. A validator without a connected quorum now dials another shard, keeps those reports, and asks again from f+1 on. The script is `validator_that_missed_drain_accepts_revoked_credential`.

**Not covered.** A former member that returns after all the validators that it knows, of its own shard and of that one, were replaced hears of nothing until it gets a current `genesis.json`. Its inputs equal those of a current member whose peers are all down,
which must serve its last blocks to the archiver and the indexer. So it cannot refuse them without losing the backup's last blocks in a disaster. The script `isolated_former_member_accepts_revoked_credential` is expected to fail.

**Cost.** The first two need protocol 6. For the third, each validator of a draining or retired shard, and each replaced member, sends one small frame per second to each validator of shard 0, and may write `access-reports.json`.
It needs this release on both ends. A revocation made while shard 0 is unreachable from such a validator takes effect once it is reachable, as on a live shard.
