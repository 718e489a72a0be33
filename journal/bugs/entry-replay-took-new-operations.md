# The replay of entries took operations that it does not know

**Found by** two testers, both models, on real processes.

A network that loses every disk between `protocol activate 5` and its first archived checkpoint can only use `restore --nonces`. One archived cart then made that fail with "applies a receipt that was not sent",
so not even the blocks of protocol 4 were restored. A unique reference restored without a message, and was paid again. Where a shard's checkpoints were missing for another reason, the replay also reset every proposal.

`Replay::can_apply` is now false for a block with state that only execution reproduces. Such a block and all that depend on it count as discarded, so they need consent, and the report names the cause.
Three operations of protocol 5 stay allowed, because the randomized test of the replay covers them. Blocks that an earlier replay of entries has kept stay too, since a later one must repeat its result.

The test is `replay_of_entries_ends_before_a_unique_reference_and_needs_consent`. Two randomized tests of the replay no longer schedule draws, as they already sent no carts.
They had passed because they never read a draw: the replay ignores `DrawReceived`.

## The loss

That alone made the loss visible, and the tester's script still lost 110 of 110 units that were archived. So validators now refuse the new operations, with a retry hint, from the activation until their own read of the
archive shows a checkpoint of every shard (`CheckpointGate`). The test is `unique_reference_settles_only_once_the_archive_has_every_checkpoint`.

| Other option | Why not |
|---|---|
| Teach the replay every new operation | It repeats execution, for a window of seconds in networks from before 0.2.0. |
| Hold those blocks back in the archiver | The same payments are lost. |
| Close the gate at every start of an upgraded network's validator | An outage of the archive would refuse carts years later. |

The cost is that the new operations wait for the archiver after such an activation.

The first gate let proposals pass, and was open after a restart within the window. It now drops proposals, which their senders repeat, and a file in the data directory keeps it closed until it has opened once.
The test is `restarted_validators_admit_no_proposal_before_the_archive_has_every_checkpoint`. A start without `--archive` still opens it.

## A faulty validator

The gate bound only correct validators, so a faulty one could order such an operation, and then the first rule applied. Under protocol 6 (`awaits_restorable_archive`), execution refuses it too.
Each validator orders `Attestation::ArchiveRestorable` once its gate has opened, and f+1 of those end the refusal on that shard. A replay of entries starts it again.
The test is `new_operations_wait_until_f_plus_1_validators_attest_a_restorable_archive`.

| Other option | Why not |
|---|---|
| Correct validators withhold their signatures of such a block | The proof of the first checkpoint may follow that block, so the gate would never open. |
| They hold back the vertex that has it | One that has opened its gate, or has none, refers to that vertex, and the others then stall. |
| Execution waits for a fixed time, or for its own checkpoint | The archiver may be down. |

The cost is that the new operations also need f+1 validators of their shard that can read the archive, and one more commit.

Protocol 5 is released, so its execution must accept what a faulty validator orders. `new_operations_of_protocol_5_wait_for_a_restorable_archive` is expected to fail. An older network can activate protocol 6 directly.
