# A validator that got no batch kept an idle shard ordering

**Found by** the simulator. The assertion against it was deleted when checkpoints were introduced, and a review of the journal, by a model, noticed that.

**Symptom.** An idle shard ordered 10 blocks in 10 minutes, without end.

**Cause.** Peers order a checkpoint for a validator that is stuck below their height. The request and the attestations are commits after that checkpoint, so a validator that gets no batch is stuck again.

**Fix.** Peers order no more for it once two checkpoints have been certified since the last block with an entry, a segment or another event. The validator then lacks only those commits. A backoff would never have ended, and a faulty validator could keep it short.

**Cost.** A validator that cannot get the batches after the second checkpoint stays behind until the shard has work again.

**Test.** `validator_that_gets_no_batch_installs_a_checkpoint_and_keeps_no_shard_busy` has its assertion again.
