# A command gave up on the ledger time of a slow shard

**Found by** `scripts/test-clock-correction`, once, at a load average of 280 on 32 cores.

**Symptom.** With the ledger time 48 hours ahead, `ticket scan` was refused because its request id was older than the retention period. Nothing had executed.

**Cause.** A command waited a fixed 3 s for the ledger time of its sender's shard, and longer only for a long round trip. It then dated the id by the wall clock, although the shard was only slow.

**Fix.** It repeats the read with a doubling wait, up to the call timeout, while a quorum of that shard answers status calls within 3 s. The read of the governance had such a loop, and both now share it.
Sending a refused request again under a new id is no option, since that refusal does not prove that it has not executed.

**Cost.** If the sender's shard is silent, a command sends its request about 4 s later. A shard that answers nothing for about 7 s still causes the refusal, after which the command can be repeated.

**Test.** `scripts/test-clock-correction` pauses the shard that is ahead for 5.5 s during a transfer.
