# A batch that was once reordered was refused after a return

**Found** by the tester of clients and connectors. After the files `[a, b]` and `[b, a, c]`, a restore returned the payment to `a`. The machine with both manifests refused the batch.

**Cause.** The checksum accepts paid rows in any order, so the second file became the manifest, with `b` at index 0. The return freed index 0, and neither manifest had the remaining payments at the paid indexes.

**Fix.** A run that has the previous manifest keeps each paid row at its index. One without it cannot see such a swap, so the tester of the payout and refund fixes
still got the refusal after a second machine had run the second file. If no manifest matches, a run now merges each saved one with its file: payments that both have take
their indexes in the saved one. The batch's checksum must confirm the result.

**Cost.** A run of a changed file reads the previous manifest. A refusal reads the saved ones twice.

**Open.** The merge undoes one swap. If the paid rows were swapped twice without a manifest, or the file was sorted again after the return, it may find no match. The file is then
refused, and nothing is paid. Trying every sequence of manifests takes exponential time, and the ledger has only a checksum of the payments.

**Tests.** `returned_row_is_paid_after_its_file_was_reordered_and_extended` and `returned_row_is_paid_after_a_machine_without_the_manifest_reordered_its_file`.
`returned_row_is_paid_after_two_machines_without_the_manifests_reordered_its_file` is expected to fail.
