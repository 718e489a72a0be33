# A failed stat erased the disk

Found by the tester of consensus and durability.

**Symptom.** One failed `stat` of `data/log` at a start made a validator delete its intact log and state.

**Cause.** `Path::is_dir` and `Path::exists` return false after any error. So does RocksDB's `FileExists` after `EACCES` or `ELOOP`. The same mistake
could skip the `halted` marker, omit a validator of a host, or let `--initialize` pass.

**Fix.** `is_present` returns false only for `ENOENT`, and fails for a symbolic link without a target. All those places use it.

**Cost.** None.

**Test.** `damage::a_path_that_cannot_be_inspected_fails_the_start_and_changes_nothing` in `mojave-storage`, and
`store::a_path_that_cannot_be_inspected_is_not_taken_for_a_missing_one` in `mojave-node`.
