# An outage during a copy lengthened the grace period

**Found by** the tester of moves, channels and sealed records, as a lead.

**Symptom.** In a test of execution, a small move whose destination had stopped for an hour waited 30 minutes for one missing validator.

**Cause.** The grace period was half of the time since the manifest, whatever had happened in it.

**Fix.** From protocol 4 that time counts as at most 10 s plus 1 s per MB of the bucket. Subtracting idle periods would not work, because a healthy destination makes no blocks during a download either.

**Cost.** On links below 1 MB/s, a slower validator is more likely to pause execution until it has the copy.

**Test.** `outage_during_a_small_copy_lengthens_the_grace_period_by_at_most_five_seconds`
