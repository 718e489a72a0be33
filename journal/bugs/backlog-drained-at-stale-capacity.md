# A client's backlog drained at a capacity from before a move

**Found by** a tester of overloads, a model. After an unannounced sale, 12,000 calls drained at 450 to 1,000/s for 30 s beside idle validators, and releases of seat holds waited until their holds had ended.

**Cause.** A backlog that yielded to new calls stopped measuring the capacity, and sped up only near the lowest latency that it had ever seen. Moved calls started without credit. Only confirmations passed the queues, and releases did not.

**Fix.** [The queues follow rates](../decisions/backlog-pacing.md), a yielding backlog measures its reference again, moved calls are sent at once, and releases pass like confirmations.

**Tests.** `yielding_backlog_finds_a_capacity_that_has_risen`, `calls_that_waited_for_a_stalled_owner_are_sent_to_the_new_one_at_once`, `refused_end_of_a_hold_is_retried_promptly_beside_a_backlog` and `requests_of_a_busy_validator_are_not_resent`.

**Cost.** A silent validator of a loaded shard is replaced up to 2 s later.
