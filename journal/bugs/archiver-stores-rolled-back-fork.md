# The archiver stored the fork of old disks

**Found by** the tester of backup and restore. All hosts were started from old copies of their disks, and an archiver with a new credential stored
their blocks beside the archived ones. Every restore then failed.

**Cause.** The follower checks parent hashes, but a repair checked only certificates, and stopped only at a segment of its own key.

**Fix.** A repair compares its blocks with the archived predecessor, every archived block of the same height, and the next archived block: by hash, or across
a gap by ledger time. It also refuses a generation that its genesis lacks, as the follower does.

An archive that already holds such a fork is readable again: among segments that end at one height, a verified read takes the chain with the earliest ledger time.

**Cost.** A repair reads the neighbouring segments, and a verified read also reads each segment that ends where its own does.

**Tests.** `stored_fork_of_old_disks_hides_no_block_of_the_earlier_chain` in `crates/archive/src/tests/blocks.rs`, and
`archiver_with_a_new_credential_does_not_store_the_fork_of_old_disks` in `crates/cli/tests/cli/deployment/archive/restores/generations.rs`.
