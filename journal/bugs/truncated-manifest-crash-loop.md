# A truncated MANIFEST caused a panic at every start

Found by the tester of consensus and durability.

**Symptom.** After a state sync and a truncation of the MANIFEST, the validator panicked at every start.

**Cause.** RocksDB takes a truncation for a crash, and opens an earlier state. That was the copy from which the state sync had started, whose name the
next sync needed. It could also have some rows of the snapshot, and so be the state of no height.

**Fix.** A database whose target height is above its flushed height is damaged. A replacement whose name is in use takes another.

**Cost.** None.

**Test.** `damage::a_manifest_that_is_truncated_to_the_middle_of_a_state_sync_is_a_lost_disk` and
`store::a_store_can_be_replaced_under_the_id_that_created_it` in `mojave-storage`.
