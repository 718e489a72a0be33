# Each unverified bundle made a validator read a channel's early window

**Found by** a review of the guard for ended holds.

**Symptom.** While that guard was active, any bundle caused up to 1,024 blocking reads on the protocol thread, also one that named another shard than its sender's. Only a unit test has shown the reads.

**Cause.** The guard [inspects the segments behind a gap](hold-guard-blocked-reordered-payments.md), and runs before the relay's checks. The sender was charged only afterwards.

**Fix.** The result is kept until the window changes, which only an executed block can cause.

**Cost.** None.

**Test.** `bundles_cause_a_read_of_the_early_window_only_after_it_has_changed`.
