# One faulty validator stopped its shard with a checkpoint that only it could prove

**Found by** a tester of the core, a model, on real processes.

**Symptom.** One correct validator of four had been down. The faulty one withheld its signatures from the block with `CheckpointCertified` on,
so it alone had that certificate. It offered the checkpoint to the returning validator, and exited. No transfer settled in 70 s.

**Cause.** Three rules formed a cycle. The other two validators refused the manifest without the proof, which needed the laggard's signature.
After a stall, the laggard searched only above its target. And it signed nothing while it had a target, which it gave up only if its log continued from the executed state.

**Fix.** If all but f peers refuse the target and no later snapshot exists, the validator abandons it, and sets consensus to the executed state as a restart would.
Its next search starts from the executed height. Reading found three more cases, which [the decision](../decisions/unserved-checkpoints.md) describes:
correct peers without any checkpoint to offer, faulty peers that offer one checkpoint in turn, and one that sends a chunk just before each timeout.

**Result.** In the tester's case, the transfer settles after 11 s at round trips of 400 to 600 ms.

**Cost.** The shard still stops for one stall timeout, 5 s. A download from at most f sources that is slower than 1 MB/s now gives way to a later checkpoint.

**Tests.** `unserved_offers` in `mojave-sync`. In the simulator, `first_seeds_with_attacks_on_checkpoints_pass`, and
`state_sync_that_keeps_an_unavailable_target_stops_the_shard`, which removes the fix.
