# The archiver dropped its newest blocks at an orderly stop

**Found by** the tester of the operator's tools.

**Symptom.** After step 1 of a restore, the command refused to run because it would discard 2 blocks of a healthy shard. With that loss accepted, the index had to be rebuilt. No payment was lost.

**Cause.** A shard without clients still makes blocks, for ended holds and for the planner's aborts. The archiver collects blocks for up to 8 s, and SIGTERM killed it.

**Fix.** At SIGTERM, at Ctrl-C and, with `--supervised`, at the end of its input, it stores what it has fetched, and exits with an error if it cannot. Step 1 stops the planner first, and the archiver after the hosts.
A block of the last 100 ms before the hosts stop can still be missing. The restore then refuses as before, and a repetition of step 1 stores it.

**Cost.** A stop takes up to 20 s while the store fails.

**Tests.** `archiver_stores_the_blocks_that_it_has_fetched_when_it_is_terminated`, `supervised_archiver_stores_the_blocks_that_it_has_fetched_when_its_input_ends`.
