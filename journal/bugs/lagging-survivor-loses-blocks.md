# A restore lost settled blocks if one of f+1 survivors was far behind

- **Found by:** the tester of recovery.
- **Symptom:** One of four validators was stopped for 80 s under load. Two others were then cut off from the third and from the archiver, and lost their disks. The restore lost up to 8 settled
  transfers, although two correct validators had kept their disks and ran in step 1.
- **Cause:** A block without a certificate was kept only if f+1 survivors had executed it. The validator that was stopped could not: its peer had deleted the log that it needed, and a snapshot counts only
  if f+1 peers offer it. The other survivor had signed the block, but had received no other signature, so it could not be told from a faulty validator that invents one.
- **Fix:** A validator with a lagging peer signs a block only after it has logged 2f+1 [prepare signatures](../../docs/versions.md#the-prepare-phase) on it. The archiver accepts that proof from one survivor.
- **Cost:** One network delay and one log sync per block while a validator of the committee is down or more than a snapshot behind, and for the first block after a start or with a moved bucket. A faulty validator can cause that at will.
  With one of four validators stopped and an emulated round trip of 100 ms, a transfer's median latency rose from 369 to 421 ms, in three runs each. There is also a new peer message, a reply to the archiver and a log record.
- **Tests:** `certified_block_is_stored_although_one_of_two_survivors_is_behind_the_log`, `settled_transfers_are_restored_from_one_survivor_if_the_other_is_behind_its_log`,
  `block_is_signed_only_after_its_prepared_certificate_is_durable`, `prepared_certificate_of_the_newest_block_proves_the_earlier_ones`, `prepare_phase_ends_once_the_absent_member_has_caught_up`,
  `one_validator_adds_only_blocks_that_2f_plus_1_signatures_prove`, `restore_reads_a_block_with_2f_plus_1_prepare_signatures_and_its_ancestors`

## Why it holds

f+1 correct survivors include a signer of each certificate. When that validator signed, either every peer could catch up from its log, which it keeps until the block is certified, or it had the proof on disk.

A faulty survivor gains nothing. Validators give prepare signatures by the rules of block signatures, so 2f+1 of them make a block final. The restore verifies them itself.

## Alternatives

| Alternative | Why not |
|---|---|
| Accept a snapshot from one peer | No header commits to the state, only to each block's writes. A forged key in a snapshot would make the other survivor execute and sign a theft. |
| Catch up from the archive, or replay the survivor's DAG on the archive's state | Entries determine the buckets, but not channels, moves, seals or the consensus position, on which a header depends |
| Keep the log for an absent peer | It is unbounded, and does not hold the buckets that have moved in |
| Have f+1 validators sign snapshots while a peer is absent | Each scans the whole state, and a later move still blocks the peer |
| Always sign in two phases | It adds the delay to every block |
