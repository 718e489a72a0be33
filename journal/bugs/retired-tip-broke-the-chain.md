# A retired shard's tip marked the index as broken

**Found by** a tester of reconfiguration, a model.

**Symptom.** An indexer with a `genesis.json` from before a retirement restarted while shard 0 was silent. It stored `broken_chain` for good, although nothing was restored.

**Cause.** So that a retired shard does not hold the watermark back, loading the progress raised its tip's time, and the writer stored that. A run that did not know of the retirement compared it with the real header.

**Fix.** Only readers raise the time. For databases that have the wrong one, a tip with a hash is compared by that alone, and a stored loss is ignored if its shard is retired, complete, and of the newest generation.

**Related.** A new index without `--archive` waited silently for the blocks of a retired shard whose validators had stopped. It now names that option (`new_index_waits_for_retired_shard` in `tests/bugs`).

**Cost.** None.

**Tests.** `indexer_that_does_not_know_of_a_retirement_continues_the_chain`, `stored_loss_of_a_retired_shards_tip_is_ignored_without_a_restore`
