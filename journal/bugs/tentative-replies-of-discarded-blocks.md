# Tentative replies of discarded blocks

**Found by** the tester of the protocol's arguments. A gateway with the genesis of a restore, whose validators were never restored,
reported 1,000 transfers in discarded blocks as `settled`.

**Cause.** The client assembled certificates from tentative replies with its own copy of the signature check, which lacked the check of
`restores`. Its certificate cache had the same fault: clients with different restores shared entries, because the key was the network id.

**Fix.** The assembled certificate goes through `Certificate::prepare_verification`, like every other, and the cache's key is the
generation id. A read of a header, which the audit and the id clock use, also refuses a discarded one. The archiver, the indexer, state sync, bundles and `mojave verify` already used that function. Validators check single
signatures without it, but only on headers that they have executed themselves.

**Cost.** A restored network's client computes one more hash per batch of replies and per tentative reply.

**Tests.** `tentative_replies_for_a_discarded_block_end_no_call` and
`shared_cache_gives_no_discarded_certificate_to_a_client_with_the_new_genesis` in `crates/client/tests/client/tentative_replies.rs`, and
`header_of_a_discarded_block_ends_no_read` in `reads.rs` beside it.
