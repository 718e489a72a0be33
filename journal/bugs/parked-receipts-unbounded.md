# Parked payments ignored the backlog limit

**Found by** the tester of moves, channels and sealed records.

**Symptom.** While the source of a switched move was down, all payments to its bucket were saved.

**Cause.** The destination acknowledged what it parked, so no sender's channel filled.

**Fix.** From protocol 4 the destination counts the parked bytes of each move. Past the backlog limit it tells all shards, which refuse requests for that bucket until the handoff. Withholding
the acknowledgement would have blocked unrelated receipts.

**Cost.** The limit applies per move, and what is sent during one round trip passes it.

**Test.** `payments_to_a_bucket_whose_source_is_down_are_refused_past_the_backlog_limit`
