# Limiting a former operator key made archived blocks unreadable

Testers of the backup and of reconfiguration, both models, replaced the operator's key after a restore, and limited its credentials as the manual says. `archive verify` then called the blocks that the restore had stored damaged, and a new index stopped there.

A plan confirms its segments with the operator's key, and readers refused any segment without a current confirmation.

A segment that a former operator key or one of its archivers has confirmed now stays readable, provided that every certificate in it verifies. Its confirmation is void, so no validator deletes a block because of it.
Lists of restores, header trees and snapshots have no certificate, and still need a current confirmation.

`limit_on_a_former_operator_key_voids_its_confirmations_but_hides_no_certified_block` in `crates/archive/src/tests/blocks.rs` tests it. Each read of such a segment verifies all its signatures.
