# A read stayed on a stopped former owner

**Found by** the tester of the clients.

**Symptom.** The destination of a move saw the epoch late, and named the source as the owner. The source was then paused. Up to 11 of 20 waiting reads timed out, while new ones succeeded.

**Cause.** A read left a hinted shard only if the routing table changed, and the table had been right all along.

**Fix.** At a timeout a read drops its hint and follows the table, as a submission does.

**Cost.** If the hinted owner is slow and the table is still outdated, the read is refused by the former owner once more.

**Test.** `read_drops_a_hint_to_a_silent_shard`.
