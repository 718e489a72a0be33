# A new request got the time of a stall that its author had missed

**Found by** the tester of consensus and durability.

**Symptom.** One validator was cut off while its committee was idle, and a second crashed. When the first returned, transfers that had expired 12 s before were settled. No validator was faulty.

**Cause.** The author left payload out of its first vertex only. Its second joined a round that its peers had proposed before the stall, and its own round time looked current. The voters voted anyway, because the round had no quorum without it.

**Fix.** After a pause, an author also needs f other parents with current timestamps. That reads peers' clocks, so it applies to at most eight vertices.

**Cost.** A validator whose clock is over 3 s ahead of its peers' orders nothing for eight rounds after an idle period.

**Test.** `new_request_does_not_get_the_time_of_a_stall_that_its_author_has_missed`
