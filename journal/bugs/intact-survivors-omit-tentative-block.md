# A restore lost settled blocks although f+1 correct validators had survived

- **Found by:** the tester of restores and the archive.
- **Symptom:** Two of four validators were cut off after they had signed a tentative block. The others certified it and lost their disks. The restore reported two intact
  directories and no later block, and 8 to 14 settled transfers were lost. If the survivors had decided the block, the restore named it, but could not keep it either.
- **Cause:** Only certified blocks reached the archive. f+1 survivors include a signer of every certificate, but need not have the certificate, and cannot complete one. The restore also
  counted only decided commits as evidence.
- **Fix:** Validators without a certificate for 5 s execute the next undecided commit, and sign their uncertified blocks for the archiver in another domain. It stores those with f+1 signatures. The
  restore keeps them and names their hashes in genesis, which authenticates them from then on. A directory whose last proposal follows undecided payload is not intact.
- **Cost:** Two replies and a request between validators and the archiver, a kind of object, and a field in `restores`. None on the path of a request. A commit that was executed
  for the archiver can cause one rollback when the quorum returns.
- **Tests:** `settled_transfers_whose_certificates_no_survivor_has_are_restored`, `both_survivors_report_a_certified_block_that_one_has_signed_tentatively`,
  `block_that_is_executed_for_the_archiver_is_not_signed_before_its_decision`, `restore_reads_the_last_stored_uncertified_chain_that_f_plus_1_have_signed`,
  `directory_that_may_have_signed_an_undecided_block_is_not_intact`

## Why it holds

| Question | Answer |
|---|---|
| Do all f+1 get the block? | The signer has the leaders of its round, their certificates and their batches on disk, and the others fetch them. The block follows from those alone, whatever the others' own proposals link. |
| What if a survivor has predicted a block wrongly? | It [rolls back](refuted-survivor-loses-blocks.md) without waiting for certificates. |
| Can f faulty validators invent one? | No. They are one signature short, and the restore verifies the signatures itself. |
| Do hosts reach the same cut? | Yes. It still depends only on the archive. |
| What if a stored block is rolled back? | A certified block at its height takes precedence, and otherwise the last stored one, since survivors converge. A block that does not continue the chain is ignored. |

The alternative was to delay `settled`, and every receipt, until 2f+1 validators have stored the certificate. That adds a delay to each hop, removes the two that early relay and
clients' assembly save, and still fails if a faulty validator sends a client the certificate earlier.

## What cannot hold

- **With at most f correct survivors**, the other 2f+1 can have certified a block of which no remaining disk has a byte. If the survivors have executed it but lack its certificate, they cannot be
  told from f faulty validators that have invented it. The restore then names their decided blocks, and needs `--max-discarded-blocks`.
- **Survivors that cannot run**, or run the release with protocol 3, store no such block. The restore names it, or says that it cannot rule out a loss.
