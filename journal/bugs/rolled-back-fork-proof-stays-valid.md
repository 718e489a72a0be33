# Proofs of the fork of old disks stayed valid

**Found by** the tester of backup and restore. Validators that were started from old disks certified a payment at a height that the archive already had. The restore
kept the archive's chain, and `mojave verify` still accepted the payment.

**Cause.** A restore discarded only heights above its cut.

**Fix.** A restore also has the ledger time of each shard's last kept block. Ledger time never falls along a chain, so no kept block is later. The fork began after the
archived chain had ended, so its blocks are. `Network::is_discarded` and both SDKs compare that time, and the indexer now asks that function about its last blocks.

**Cost.** `restores` has a new field, which executables of earlier releases refuse. Earlier SDKs ignore it.

**What cannot be fixed.**

- A lost block whose height and time are both within the cut. That happens if clocks were set back, or if the archive was behind the old disks and continued with
  the fork, so that the earlier chain is the lost one. Its certificate has the same keys and generation as a kept one. Only the hash chain tells them apart, and a proof issued before the
  restore has no path to the cut. Genesis would need a hash of every block, or all kept proofs would have to become invalid. No party need have seen the lost blocks, so they cannot be listed either.
- Before the restore, a new indexer serves the archived credits that the running fork lacks, until it meets a block of the fork and reports a broken chain. Both chains are certified, which is outside the fault
  model, and an indexer must also work while validators are down. Those credits are not lost: the restore keeps exactly that chain.

**Tests.** `fork_of_old_disks_is_discarded_below_the_last_kept_height` in `crates/cli/tests/cli/deployment/archive/restores/generations.rs`,
`block_at_a_kept_height_is_discarded_if_its_time_or_generation_is_later` in `crates/types/src/restore.rs`, and the SDKs' tests of restores. `only_one_of_two_certified_blocks_within_the_cut_is_valid` is expected to fail.

Superseded by [committee records](../decisions/committee-records.md).
