# Padded approvals filled the governance

**Found by** a [review of protocol 5](../decisions/review-of-protocol-5.md).

**Symptom.** Whoever forwarded an approved addition could append signatures of any keys, or copies, up to 60 KiB. The governance stores additions for good and may have 160 KiB, so three would have ended all further ones.
`mojave proposal approve` also reported `approved` for a key that counted for nothing.

**Fix.** The control shard stores only the first approval of each key that a requirement names. The review proposed to refuse such a proposal, but then one approval by a replaced key would force an edit of the file.
`approve` refuses a key that counts for nothing by its `genesis.json`.

**Tests.** `governance_stores_only_the_approvals_that_count` in `crates/execution/tests/execution/added_shards.rs`, and `check_replacement_of_operator_key` in `crates/cli/tests/cli/deployment/proposals.rs`.
