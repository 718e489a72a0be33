# The recovery point ignored volumes that an emptied store had lost

A tester of the new recovery point, a model, emptied the location. The archiver reported a lag of 0 while sealed volumes were still missing.

A checkpoint waited only for the volumes that validators report as unarchived, and they do not report one that an earlier archiver has announced.

The archiver now also reads the manifest of every live volume once, and stores the missing ones at once. A checkpoint counts only after that.

`checkpoint_does_not_count_while_the_store_lacks_a_volume_that_validators_take_for_archived` in `crates/archive/tests/archiver/recovery_point.rs` tests it. It costs one read per volume at each start.
