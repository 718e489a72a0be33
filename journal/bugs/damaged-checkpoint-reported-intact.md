# A validator with a damaged or wrong checkpoint reported `intact`

**Found by** a tester of open leads, a model, on real processes. The journal had admitted the second case.

**Symptom.** With one table deleted from its checkpoint, a validator logged one warning and reported `mojave_intact` as 1. A restore from that disk reached block 2 of 654.
With one flipped bit under a valid checksum, it logged 27 errors in 45 s, and stayed ready and intact.

**Cause.** Both results only stopped it from serving that checkpoint. Nothing verified a checkpoint unless a peer asked for it, and always the same f+1 validators hashed new ones.

**Fix.** A scrubber verifies the checkpoint and the staged buckets at each start and hourly, and every validator hashes every eighth new checkpoint, and the first after a restart. Known damage clears
`mojave_intact`, fires an alert, and ends offers of that checkpoint. An unreadable or missing one is replaced by a new checkpoint. A wrong state is replaced by a state sync.

**Rejected.** The tester proposed to treat a wrong state as a lost disk. If a bug made roots differ, all but f+1 validators would then discard their logs and votes at once.
The sync keeps both. It has to pause execution, so it gives up after 5 s if the shard waits for its signatures.

**False alarms.** The first version reported a missing checkpoint after every restore and on every new member, whose states name a checkpoint that was never on that disk. The simulator's logs showed it.

**A marginal test.** The first version also hashed the first two checkpoints of a new network, whose disks have nothing to verify yet. That changed the simulator's random delays, and
`validator_catches_up_with_less_than_twice_the_bandwidth_of_its_shard` failed: the laggard began a state sync after 19 s, and was still 282 blocks behind at the end. With the seeds 1 to 3 it passed.
That is the [known failure](catch-up-needed-twice-the-bandwidth.md) of a sync on a slow link. Counting fetched rounds as progress for the stall timer did not change the run.
Dropping those two scans avoids that run, but does not fix its cause.

**Cost.** One scan of the state per start and per hour, and an eighth of an attester's hashing on the other validators. `mojave_intact` may still be 1 during the scan after a start.

**Tests.** `damaged_checkpoints` in `mojave-validator`, and `scrubbing` in `mojave-sync`.
