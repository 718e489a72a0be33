# The planner moved buckets to a shard whose time was ahead

**Found by** the tester of moves and the planner.

**Symptom.** After one committee's clocks had been 540 s fast, 1 to 8 of 32 sellers of another shard sold 80 s before the opening, and as many holds ended early. With a lead of 48 hours, settled payments became `outcome_unknown`.

**Cause.** Such a shard used to send no load report, so it got no buckets. [Now it reports](load-control-after-correction.md), and nothing compared the shards' times.

**Fix.** From protocol 4 [the ledger aborts such a move](operator-moves-to-shard-ahead.md), and the planner leaves the destination of an aborted move out for 60 s.
That replaced a check in the planner, which covered neither an operator's plan nor a jump during the move.

**Cost.** The planner tries such a shard again every 60 s, and the buckets of each attempt wait for their cooldown.

**Test.** `hot_shard_is_relieved_without_a_shard_whose_moves_are_aborted`
