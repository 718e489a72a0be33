# Under protocol 3, a restore lost a settled transfer if a survivor had missed a move

**Found by** the tester of the operator's tools.

**Symptom.** One of two survivors had been down for 7 s while buckets moved. The restore lacked the last settled transfer, and reported 0 discarded blocks.

**Cause.** That survivor accepts the bucket only from f+1 validators, so it could not execute the block. The [prepare phase](lagging-survivor-loses-blocks.md) covers that, but ran only under protocol 4.
Until then a host may return to the previous release, which panics on an unknown log record. The restore also counted only decided commits, and the other survivor had signed the block before its decision.

**Fix.** The phase decides no block, so it runs under every protocol. Its record follows an empty `Record::Certified` in one log entry, of which older releases decode only the start.
They drop prepare signatures, and their block signatures count in a prepared certificate. The restore now also counts a block that a directory may have signed tentatively.

**Cost.** Protocols 1 to 3 have the phase's delay while a peer lags. Unless f+1 survivors can execute it, a restore may ask for consent to discard a block that was never certified.
The tester's script lost no confirmed transfer in 8 trials, of which 3 needed that consent.

**Tests.** `certified_block_of_a_released_protocol_is_stored_although_one_of_two_survivors_lags`, `log_with_a_prepared_certificate_has_only_record_tags_of_the_release_with_protocol_3`,
`block_that_a_directory_may_have_signed_before_its_decision_counts_as_discarded`.
