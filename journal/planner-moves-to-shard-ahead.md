# The planner moved buckets to a shard whose time was ahead

**Found by** the tester of moves and the planner.

**Symptom.** After one committee's clocks had been 540 s fast, 1 to 8 of 32 sellers of another shard sold 80 s before the opening, and as many holds ended early. With a lead of 48 hours, settled payments became `outcome_unknown`.

**Cause.** Such a shard used to send no load report, so it got no buckets. [Now it reports](load-control-after-correction.md), and nothing compared the shards' times.

**Fix.** Before it submits moves, the planner reads their destinations' ledger times. It withdraws the plan if one is unreadable, or over 5 s ahead of both its own clock and the source, and plans without that shard for 60 s.

**Cost.** Each plan waits for one more quorum read, and for the client's timeout if a destination has just stopped.

**Limit.** An operator's plan is not checked, and neither is a jump during the move.

**Test.** `destination_leads_only_if_it_is_unknown_or_ahead_of_the_clock_and_its_source`
