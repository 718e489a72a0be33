# A batch that was once reordered was refused after a return

**Found** by the tester of clients and connectors. After the files `[a, b]` and `[b, a, c]`, a restore returned the payment to `a`. The machine with both manifests refused the batch.

**Cause.** The checksum accepts paid rows in any order, so the second file became the manifest, with `b` at index 0. The return freed index 0, and neither manifest had the remaining payments at the paid indexes.

**Fix.** A run that has the previous manifest keeps each paid row at its index. One without it cannot see such a swap, and the documented need for manifests after sorting a file remains.

**Cost.** A run of a changed file reads the previous manifest.

**Test.** `returned_row_is_paid_after_its_file_was_reordered_and_extended`.
