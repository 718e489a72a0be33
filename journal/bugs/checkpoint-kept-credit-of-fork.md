# A checkpoint kept the credit of a discarded chain

**Found by** the author of [one chain per shard](../decisions/one-chain-per-shard.md), a model, by reading. A script then showed it on real processes.

**Symptom.** While the archiver is down, shard 1 pays 900 to an account of shard 0, which takes a checkpoint and prunes its log. Shard 1 runs from old disks and pays 900 to another account.
The restore exited with 0 and reported no loss. The first account had the money, and the second payment never settled.

**Cause.** A shard only counted the segments that it had executed. Counters and totals agreed, and no commit before the checkpoint was left to name its source block.

**Fix.** Under protocol 6 (`chains_received_segments`), a shard extends the sender's hash chain with each segment that it executes. The sender has the head at that count, since it keeps every unacknowledged segment.
The plan compares the two, and under any protocol the segments that wait in the early window. At a difference it replays from the oldest checkpoints, and then drops the recipient's, or first the sender's if a gap separates that from the archive.
`--allow-imbalance` keeps the cut.

| Other option | Why not |
|---|---|
| Store the head from the sender's last bundle, which needs no hashing | After segments of one chain, a bundle of the other overwrites it. |
| Refuse every checkpoint behind missing commits once a fork is known | It loses everything after an archiver's outage, and in the script no source shows the fork. |
| Compare the entries of the two shards' blocks | They may be missing like the commits. |

**Cost.** Execution hashes each received segment once more, with BLAKE3, and a snapshot has 34 more bytes per peer. Neither was timed. Segments from before the activation of protocol 6 are still covered only by totals.

**Test.** `tests/bugs/scripts/checkpoint_keeps_payment_of_fork.py`.
