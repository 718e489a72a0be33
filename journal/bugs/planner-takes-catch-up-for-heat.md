# The planner took the catch-up after an outage for heat

**Found by** the review of the journal, and shown by the tester of moves and the planner.

**Symptom.** One of four shards paused under a uniform 4,000 transfers/s. Outages of up to 10 s caused no moves, 20 s caused 128, and 40 s caused 135 and 413.

**Cause.** The planner ignored a returning shard for 5 s, however large its backlog was.

**Fix.** It ignores the shard for as long as the outage lasted, up to 2 minutes.

**Cost.** A real hot spot on that shard waits as long.

**Test.** `catch_up_after_a_long_outage_causes_no_plan`
