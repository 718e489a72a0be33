# Parked payments ignore the backlog limit

**Found by** the tester of moves, channels and sealed records.

**Symptom.** While the source of a switched move is down, all payments to its bucket are saved.

**Cause.** The destination acknowledges what it parks, so no sender's channel fills.

**Not fixed.** No fix has been tried. Withholding the acknowledgement would block unrelated receipts, so the destination must tell the senders which bucket is full.

**Test.** `payments_to_a_bucket_whose_source_is_down_are_refused_past_the_backlog_limit` is expected to fail.
