# A host installed any cut, also from a replaced operator key

**Found by** a model's review of the restore, by reading.

| Fault | Cause | Fix |
|---|---|---|
| The signer of a plan could keep a credit without its debit. | A host replays only its own shards. | The plan carries each shard's last header and the leaves of its `channels_root`. A host checks them against the manifest, and applies the planner's own rule, `Executor::is_ahead_of`, to its shard. |
| A host with an old `genesis.json` took a plan from a replaced operator key. | It read no `governance.json`, and did not look at the state that it had just replayed. | It uses the newest governance of the three. |

The headers need no certificate. The generation id covers their hashes, each shard's hosts reproduce their own, and hosts with different ids cannot work together.
That also stops a signer who sends the shards different plans.

The operator threshold is not applied. It governs proposals, and `docs/proposals.md` lets each operator key alone sign plans and credentials.

## Tests

`host_refuses_a_plan_that_keeps_a_credit_without_its_debit` sends a real host a forged plan: first with the debit's shard at block 0, then with invented counters.
`replaced_operator_key_restores_no_host_with_an_old_genesis` tries the old key with intact disks and with none.

The plan grows by about 120 bytes per pair of shards. Its format has no version, since all hosts of a restore run one release.

## What remains

- The signer could choose an older consistent cut, which reverses payments. [Hosts now refuse that](host-installed-an-older-cut.md), unless their disks are gone. Then the cut can even precede the signer's own replacement.
- The signer could name an uncertified commit or handover, or another governance. [Hosts now verify those](host-trusted-uncertified-commits.md).
