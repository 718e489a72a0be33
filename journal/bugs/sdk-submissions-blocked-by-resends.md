# Resends for a stopped shard took a Python ledger's connections

- **Found by:** the tester of gateways and SDKs under overload.
- **Symptom:** calls for a stopped shard filled the 512 connections for batches, and submissions for healthy shards waited behind them.
- **Cause:** each resend may wait twice as long as the attempt before it, and shared its connections and call interval with new submissions.
- **Fix:** resends after a timeout or a slow attempt have a batcher and 512 connections of their own. Other attempts last at most 12 s. Each open call
  adds 1 ms to the interval, so by arithmetic those hold 100 to 150 connections if all have one `wait_for` and similar timeouts.
- **Cost:** a ledger can open 2,048 connections instead of 1,536. A healthy shard's request that times out once queues behind the other resends.
- **Test:** `test_resends_for_a_stopped_shard_block_no_new_submission` in `sdk/python/tests/test_deadlines.py`.
