# A repeated `plan spread` succeeded while its moves were copying

**Found by** the tester of the clients' fixes.

**Symptom.** The first run timed out. The repeat printed `moved 0 buckets` and exited with 0. So did `plan submit` to the shard that the buckets were about to leave.

**Cause.** A spread has no route for a moving bucket, and only moves that were among the routes or had switched were awaited.

**Fix.** A spread awaits the moves of its buckets in any phase, and then plans from a new view. `plan submit` and `plan preview` fail for a bucket that is about to leave the destination.

**Cost.** A spread also waits for the planner's moves of its buckets. It failed if one was aborted, until [a later fix](spread-failed-after-earlier-abort.md).

**Test.** `spread_waits_for_the_unfinished_moves_of_its_buckets`, `submit_to_the_source_of_an_unfinished_move_fails`.
