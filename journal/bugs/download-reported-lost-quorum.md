# A validator reported a lost quorum during a long download

**Found by** a review of the quorum watch.

**Symptom.** `mojave_has_quorum` can be 0 in a healthy committee, from 15 s after a restart until a snapshot is installed. That fires `ValidatorCutOff`. Only the validator's test has shown the state behind it.

**Cause.** After a long absence, the peers have deleted the certificates of the blocks that the validator replays from its log. The watch took the oldest one for overdue.

**Fix.** While a snapshot is downloaded or installed, only rounds and connections count.

**Cost.** None. Such a validator is not ready either way.

**Test.** `blocks_that_a_chosen_snapshot_replaces_await_no_certificate`.
