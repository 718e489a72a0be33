# Idle long polls made a gateway's history unavailable

**Found by** the tester of sales and connectors.

**Symptom.** Beside 4,000 waiting calls for changes, at a round trip of 4 ms to PostgreSQL, 17 of 60 statements were `unavailable`, and their p50 was 5 s.

**Cause.** Each call repeated its query every 100 ms, in the one queue for the gateway's 16 connections.

**Fix.** The first queries of waiting calls take turns on 6 connections, and their repetitions on another 6. In the same run, all statements then succeeded with a p50 of 0.03 s.
Limiting only the repetitions failed: the first queries timed out, and their callers repeated them without end.

**Cost.** With thousands of waiting calls, each notices an entry only at its turn, or in its next call.

**Tests.** `queries_take_turns_within_their_slots` and `poll_without_a_slot_returns_its_first_result_at_the_deadline`
