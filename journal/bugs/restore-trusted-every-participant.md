# A restore trusted its plan's network, and waited for every member

**Found by** a review of the restore against its manual.

| Fault | Fix | Test |
|---|---|---|
| A host took a plan with a source network whatever its id. One operator key could have it replay the blocks of any committee, and install the result as the host's own network. Found by reading. | A plan either continues the host's network from its own blocks, or copies another one under a third id. | A unit test of that rule in `crates/restore/src/host/mod.rs`. No test sends such a plan. |
| One member that kept running blocked every plan. By reading, so did one that named an unknown restore, fell silent, or never finished. | `restore plan --exclude` leaves out up to f validators per committee. | `host_that_keeps_running_is_excluded_from_a_plan` |
| A dry run with a `genesis.json` from before an added shard passed without checking that shard. | It makes the plan's comparison of added and retired shards. | `network_with_an_added_and_a_retired_shard_is_copied_and_restored` |

## What the first fix does not give

A host replayed only its own shards, so it checked neither that the cut is consistent nor what the plan's manifest vouches for without a certificate.
[Hosts now check the cut](host-trusted-the-cut.md), and that entry lists what remains.

## A false alarm of the simulator

Seed 3438 reported a new member whose log did not reproduce a block. It had crashed just after installing its first snapshot, so the simulator had not counted the sync that exempts it until the next checkpoint.
A new member now counts as synced from its creation, since it has no other way to get a state.
