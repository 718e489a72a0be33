# Idle long polls made a gateway's history unavailable

**Found by** the tester of sales and connectors.

**Symptom.** Beside 4,000 waiting calls for changes, at a round trip of 4 ms to PostgreSQL, 17 of 60 statements were `unavailable`, and their p50 was 5 s.

**Cause.** Each call repeated its query every 100 ms, in the one queue for the gateway's 16 connections.

**Fix.** Waiting calls take turns on 12 connections, in four queues: first queries and repetitions, of each caller's first 16 calls and of its further ones. In the same run, all statements then succeeded with a p50 of 0.03 s.
Limiting only the repetitions failed: the first queries timed out, and their callers repeated them without end.
The tester of the gateway's fixes showed that a query without a slot at the deadline blocked history again for shorter waits, and that one queue for all callers delayed a reader with entries by 8 to 14 s.

**Cost.** With thousands of waiting calls, each notices an entry only at its turn, or in its next call. One whose first query gets no turn is `unavailable`: none of one caller's 400 polls with `wait_ms` 2,000, and 25% of 800, which all succeeded before.

**Tests.** `queries_take_turns_within_their_slots` and `poll_without_a_slot_returns_its_first_result_at_the_deadline`
