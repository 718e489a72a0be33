# A read of a moved account waited for its stopped first shard

**Found by** the tester of moves, channels and sealed records.

**Symptom.** `account show` took 14 to 30 s, or failed.

**Cause.** The client asked for the ownership map only from the second timeout on, possibly from the stopped shard, and noticed the new map only at the next timeout.

**Fix.** It asks another shard at the first timeout, and a new map redirects the waiting reads at once. Submissions choose another shard too.

**Cost.** None.

**Test.** `read_finds_a_bucket_that_left_a_stopped_shard_after_one_timeout`
