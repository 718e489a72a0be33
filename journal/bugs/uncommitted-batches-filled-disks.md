# One faulty validator filled the disks of all correct ones

**Found by** two testers, both models, on real processes.

**Symptom.** A faulty author proposed vertices that its peers logged and never voted for. With 19 MB of state, their logs grew to 125 to 142 MB, and stayed there
after it was stopped. In the second case, a starved validator renewed its lease during a state sync, and its peers reached disk pressure 3.

**Cause.** The log is kept from the certified checkpoint, and only committed inputs made the next one due. An idle shard was worse: it
commits once in 1,024 rounds. Of the leases, only those on staged buckets looked at the free space.

**Fix.** Each validator measures what a checkpoint and what further snapshots would release of its own log, and orders those above a limit
([decision](../decisions/log-size-limit.md)). Just above the reserve, no lease of a peer or an archiver retains log, snapshots or buckets.

**Result.** In the first case the logs peak at 73 MB, as under protocol 4, and shrink to 7 MB after the attack. In the second, the pressure stays at 1, and no transfer times out.

**A regression on the way.** The first fix ended leases at 1.5 times the reserve, where a move stops. A tester of the fixes, a model, showed that a state sync on a slow link then never converged
while its peers had 28% of their disks free and served normally: each checkpoint cut off the download. Leases now end an eighth of the reserve above it.
Ending them at the reserve itself was rejected, because a validator that starts to refuse requests needs a quarter more to resume.

**Cost.** No format or protocol changes. Under the attack, every snapshot may be a checkpoint. An idle shard takes up to two more snapshots after a burst of load.
While its sources are that short of space, a state sync or the archiver's download may have to start again.

**Tests.** `disk_use` in `mojave-sync`. In the simulator, `first_seeds_with_attacks_on_checkpoints_pass`, and two tests that remove the fixes:
`checkpoints_by_committed_inputs_alone_let_the_log_grow` and `lease_that_ignores_disk_pressure_fills_the_disks`.
