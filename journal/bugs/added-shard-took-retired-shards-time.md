# An added shard took the index's watermark back to a retirement

**Found by** a tester of the clients, a model, by reading the code.

**Symptom.** In a test of the index, the watermark fell from the current time to that of a retired shard's last block when a shard was added. Past balances and statements after that time would not be final until the new shard's first block.

**Cause.** A new shard starts at the lowest time of the indexed tips, and a retired shard's tip stays at its last block.

**Fix.** The minimum omits retired shards that are completely indexed. It still includes the control shard, which does not pass the addition.

**Cost.** None.

**Test.** `added_shard_does_not_take_the_watermark_back_to_a_retirement`
