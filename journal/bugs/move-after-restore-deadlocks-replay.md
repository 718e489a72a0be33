# A move after a restore deadlocked the replay

**Found by** the tester of the operator's tools. A restore finished a switched move, and the operator moved that bucket again before its destination had started.
No later snapshot or restore passed those blocks, so the next restore lost 101 settled transfers that the archive had.

**Cause.** The replay made the start of a move wait for the activation of the bucket's previous move. After a restore the control shard does not wait for it. The activation
shares a block with the destination's first commit, which had a payment that was sent after the new move's start: a cycle.

**Fix.** The start waits only for an activation of its own generation. The switch now waits for any, which is a true dependency, since the bucket is copied from the shard that
activated it. Without that, a cut could keep the second switch and lose the first activation. Blocks are unchanged, so existing archives replay too. It costs nothing.

**Tests.** `replay_passes_a_move_that_starts_before_the_activation_of_a_restored_one` and
`restore_at_any_cut_of_a_move_after_a_restored_one_activates_each_switch_once` in `crates/execution/tests/execution/moves.rs`.
