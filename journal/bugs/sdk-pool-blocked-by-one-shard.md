# Reads of a stopped shard stalled all calls of a Python ledger

**Found by** the tester of the SDKs, the gateway and the Rust client. 40 such reads per second delayed or failed transfers on a healthy shard.

**Cause.** All calls shared 512 connections, and each of those reads held one for a minute.

**Fix.** Batches, long polls and other reads have separate quotas. The SDK does not know which shard owns an account, so it separates reads by how long they take: while their quota is full, a new read first gets a short attempt on a further quota, and only its retries queue. Removing the limit would have used up the application's file descriptors.

**Cost.** A ledger can open 1,536 connections instead of 512, if all kinds are saturated. While the quota is full, a healthy read that needs over 0.25 to 1 s queues behind the slow ones. By arithmetic, short attempts queue above about 1,000 reads of a stopped shard per second.

**Tests.** `test_reads_of_a_stopped_shard_block_no_other_call` in `sdk/python/tests/test_deadlines.py`.
