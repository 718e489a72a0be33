# A survivor that has lost certificates in a crash does not report its newest blocks

**Found by** the tester of two-phase signing and restores.

**Symptom.** One of two survivors of four crashed during a slow sync of `archive/`. The restore lost 15 to 48 settled transfers, although that survivor's log had every decision.

**Cause.** The crash lost about 200 certificates, as a power loss can too. Without a quorum nobody certifies those blocks again, so the replay paused for good at 64 uncertified blocks.
The archiver also ignored all but the first 256 blocks of a report, and a longer prepared certificate.

**Fix.** After 5 s without a certificate, a validator that the archiver polls executes as far as it could have before a crash: 64 blocks after the third snapshot that is not flushed.
The archiver takes reports of any length, skips the heights that it has, and verifies only signatures of blocks that f+1 validators name.

**Cost.** While certification is stalled, a validator may hold the blocks of three snapshot intervals in memory, and signs each of them at every poll of the archiver. A running committee pays nothing.

**Tests.** `certified_block_is_stored_although_its_signer_has_lost_many_certificates_in_a_crash`, `blocks_after_the_archived_ones_are_selected_from_a_long_report`.
On real processes, one run with one signing phase and one with two each kept every settled transfer.
