# A repeated `plan submit` succeeded before its bucket had arrived

**Found by** the tester of the clients.

**Symptom.** The first run timed out, and the destination was cut off between the switch and the handoff. The repeat printed `moved 0 buckets` and exited with 0, while reads of the bucket timed out.

**Cause.** The command omitted each bucket that the ownership map gave to the destination, and ignored the moves in progress. So did `plan spread`.

**Fix.** Both first wait for the switched moves of their buckets, and for any move that they would otherwise submit again.

**Cost.** None.

**Test.** `plans_avoid_a_stopped_shard_and_the_planner_aborts_a_move_to_it` repeats the command during the copy. No test stalls a handoff.
