# The replay of entries took operations that it does not know

**Found by** two testers, both models, on real processes.

A network that loses every disk between `protocol activate 5` and its first archived checkpoint can only use `restore --nonces`. One archived cart then made that fail with "applies a receipt that was not sent",
so not even the blocks of protocol 4 were restored. A unique reference restored without a message, and was paid again. Where a shard's checkpoints were missing for another reason, the replay also reset every proposal.

`Replay::can_apply` is now false for a block with state that only execution reproduces. Such a block and all that depend on it count as discarded, so they need consent, and the report names the cause.
Three operations of protocol 5 stay allowed, because the randomized test of the replay covers them. Blocks that an earlier replay of entries has kept stay too, since a later one must repeat its result.

The test is `replay_of_entries_ends_before_a_unique_reference_and_needs_consent`. Two randomized tests of the replay no longer schedule draws, as they already sent no carts.
They had passed because they never read a draw: the replay ignores `DrawReceived`.

## What remains

The blocks from the first such operation on are still lost in that window, although they are archived. Options that were considered and not built:

| Option | Why not |
|---|---|
| Teach the replay every new operation | It repeats execution for a window of seconds in networks from before 0.2.0. |
| Refuse new operations until every shard's checkpoint is archived | This is the full fix. A validator knows only its own shard's archive, and must remember the answer across restarts while the archiver is down. |
| Hold those blocks back in the archiver | The same payments are lost. |
