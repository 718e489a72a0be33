# A draw after a restore

**Found** by the [review of protocol 5](../decisions/review-of-protocol-5.md).

## A copy did not verify its draws

After `restore --as-new-network`, the commands and the SDKs refused the seed of every finished draw.

**Cause.** The coin's name has the network id, and its shares verify under the control shard's keys. The copy has neither.

**Fix.** The copy's `genesis.json` has `source_coins`: the source's id, and its control committee for each span of heights up to the cut. A seed verifies under the network's own coin, or under one of those at its closing height.
Drawing again in the copy was rejected. It would reorder a running sale, and rewrite rows and messages in transit on every shard.

**Limit.** A draw that was closed and had no seed at the cut gets the copy's own. Production's seed of that event then verifies in the copy too.

**Tests.** `copy_of_a_network_verifies_the_seeds_up_to_its_cut`, `drill_copies_a_running_network_under_another_id_and_leaves_it_alone`, and one in each SDK.

## A discarded handover changes the seed

**Open.** A seed depends on the coin key of the control shard at the close. A restore therefore gives a second seed if it discards a close, and the second close has another key. Either it has also discarded a handover of
that shard before the close, or a handover precedes the second close. A due draw closes in the first commit after the restore, so the latter needs a discarded schedule, or more than 32 due draws.

Whoever chooses the cut can then choose between two orders. That takes the operator's key and the loss of certified blocks. Since [hosts keep their own blocks](host-installed-an-older-cut.md), it also takes the loss of more than f disks of a committee, or the hosts' consent. The first seed no longer verifies under the new `genesis.json`.

Only a coin key that survives a handover would remove this, which needs a protocol that reshares it. The old key would then stay known to any 2f+1 former members, who could predict every draw.

Carrying the first seed in the plan was considered and not built. Its block may be in no source, and a signer who prefers the second order would leave it out.

**Test.** `seed_after_a_discarded_handover_is_replaced_and_no_longer_verifies` runs both continuations of one history. `draw_keeps_its_seed_after_a_discarded_handover` is expected to fail.

## Why a restore cannot keep both promises

A draw promises one seed, and that nobody knows it before the close. A restore that has lost every trace of a close leaves the state of a network in which that close never happened, and must behave like it.

| Lost with the close | That network must | So |
|---|---|---|
| The schedule | Accept a schedule with a future close | The seed is either the public one, and accounts can be opened for their ranks, or a second one. Putting the close or the generation in the coin's name only chooses the second. |
| A handover | Draw with its earlier committee, which knows nothing of the later key | The seed is equal only if every committee shares one secret. Then 2f+1 retired keys of any former committee predict all draws. Today a handover ends that. |

The first seed stays in both, since an issuer who wants another can already hold several draws. Releasing the shares only once the archive has the close would avoid an accidental loss. But every draw would then stop with the archiver,
and a signer can delete from the archive. None of these was built.

`seed_is_secret_until_a_later_close_after_a_discarded_schedule` is expected to fail.
