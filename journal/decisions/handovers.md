# Handovers

## Problem

Genesis fixed every validator's key. A stolen key or a company that left cost its committee one of its f faults for good. [docs/handovers.md](../../docs/handovers.md) has the result.

## Decisions

| Decision | Reason |
|---|---|
| The last block executes nothing, and has one event | The link is then its certificate and the members, with no inclusion proof. No request has to be attributed to one of two committees. |
| The last block is never signed tentatively | A tentative block can be discarded. A certificate that names a successor must not be. |
| At most f new keys per handover | Then f+1 correct members keep the state, even if all f faults are among those who stay, and the existing state sync suffices. |
| A new coin each time, by the ceremony of genesis | A reshared coin keeps the old shares useful, and would be a second protocol. The cost is that each member of the new committee must take part. |
| Consensus restarts at round 1, in the same log | Log records and frames carry the number of the term, so nothing of the old DAG is read as new. The fence of a member that has lost its log carries over while its recovery round is above the last decided one. |
| A member switches only after it has flushed the last block | Until then it is needed to certify that block. It keeps the old peers until then, so that a leaving member serves those who lag. |
| A live client refuses the answers of a superseded committee | Retired keys can sign any old height. A resend gets a proof from the current committee. |

## Departures from the plan

**No follower phase.** The plan had the new member follow the shard first and attest that it is ready. That needs a non-voting role in the transport, in state sync and in the budgets, and a rule for a follower that never becomes ready.
Here it downloads the state after the handover, and is one of the f faults meanwhile, as a member with a new disk is. The member that it replaces usually was one already. The cost is a pause for the download if f others are down too.

**Handovers travel by gossip, and are ordered as items of their own.** In the plan a bundle carried the chain. A shard that sends nothing would then never have retired its old keys elsewhere, and clients need the gossip anyway.
The receiver of a bundle attaches the record, and execution compares its hash with the registry, so a bundle's validity does not depend on what a validator has heard.

**Old consensus is dropped at the switch.** A member that has missed the last block gets it, or a snapshot, from the others.

## Found by the simulator

- A rollback right after a handover rewound consensus to the old term's position.
- A recovery from survivors lost a last block that nobody had certified yet.

## Limits

- No test covers the fence that carries over to the next committee. With it removed, a search of the seeds found nothing in its first minute or more, and was not completed. It needs a wiped disk just before a handover.
- The switch waits for the flush of the last block, so a slow disk lengthens the pause. Without that wait, a restart would have to replay the logs of two terms.
- 2f+1 leaked keys of a former committee can forge an offline proof that is dated before its handover. Closing that needs a path from each old header to a newer certificate, as proofs from before a restore have.
- A shard accepts bundles under the former record until it has ordered the handover. `member status` does not show which shards have.
- A shard that has been down since before the activation of protocol 5 takes a new committee's bundles only once it has activated it.
