# An archiver took another's deletion of old inputs for damage

A tester of the new recovery point, a model, ran two archivers on one store. After five minutes one deleted the other's checkpoint, which then counted a loss and lowered its recovery point.

The listing of inputs expected the archiver's own checkpoint. It now counts a loss only if no later checkpoint in the archive reaches the recovery point. For the same reason, it reads a stored bucket back before it relies on that for another move.

`checkpoint_that_another_archiver_has_replaced_is_no_loss` in `crates/archive/tests/archiver/recovery_point.rs` tests it.
