# An operator's plan can move a bucket to a shard whose time is ahead

**Found by** the tester of the clients' record.

**Symptom.** After such moves to a shard that was 48 hours ahead, 28 resends of settled payments got no outcome. None was executed twice.

**Cause.** A bucket takes its destination's time, so its records expire, its sales open and its holds end. Only [the planner](planner-moves-to-shard-ahead.md) compares the shards' times.

**Open.** No fix has been tried. The destination could abort a move whose source's time is far behind its own, which needs a current time from an idle source.

**Test.** `record_survives_an_operators_move_to_a_shard_that_is_two_days_ahead` is expected to fail.
