# A repair never asked a survivor behind four lost validators

**Found by** the tester of backup and restore.

**Symptom.** A committee of 7 had lost its first four disks, and only its last member had the blocks of a gap in the archive. They were not stored in step 1, so a restore lacked 20 settled transfers.

**Cause.** A repair asked the members in a fixed order for 10 s, and waited 3 s for each lost one.

**Fix.** It asks only those that have answered the last request for backlogs. The [retry of a gap](restarted-archiver-does-not-retry-gap.md) asks each of them.

**Cost.** None.

**Test.** `gap_is_filled_from_the_last_member_although_the_first_four_are_lost`.
