# A batch that was once reordered was refused after a return

**Found** by the tester of clients and connectors. After the files `[a, b]` and `[b, a, c]`, a restore returned the payment to `a`. The machine with both manifests refused the batch.

**Cause.** The checksum accepts paid rows in any order, so the second file became the manifest, with `b` at index 0. The return freed index 0, and neither manifest had the remaining payments at the paid indexes.

**Fix.** A run that has the previous manifest keeps each paid row at its index. One without it cannot see such a swap, so the tester of the payout and refund fixes
still got the refusal after a second machine had run the second file. If no manifest matches, a run now merges each saved one with its file: payments that both have take
their indexes in the saved one. The batch's checksum must confirm the result.

The merge undoes one swap, and failed for `[a, b]`, `[b, a, c]` and `[c, b, a, d]`. So each saved manifest gives a second candidate: the payment that it has at an unpaid index is swapped there from a paid one.
That finds the returned payments however often the others have moved, if one manifest has paid them all.

Neither matched if payments of different runs had returned, or if the file was sorted again after the return. What a run without the manifest does to the paid rows is a permutation,
so it shows as the cycles between two manifests. A run now undoes those cycles along sequences of the saved manifests, shortest first. That gives each index the payment under which it was paid, whichever have returned.
Trying every assignment of returns to manifests would take exponential time. Recording each run's paid indexes would not help existing batches, and runs that lost a race or were discarded by a restore would need a search all the same.

A tester of the fixes, a model, then had 12 of 24 batches refused after eight shuffling runs: the candidates ran out among short sequences in the wrong order.
But a run that adds a row saves a longer manifest, so the lengths give the order. A run now tries that sequence first, also without its least similar manifests and without each single one, which may be of other batches.

**Cost.** A run of a changed file reads the previous manifest. A refusal reads the saved ones three times, and follows up to 128 sequences of the 64 most similar ones, within about 16 million rows.
It then tries up to 1,024 candidates in any order, or fewer above 16,384 rows, from the 16 most similar manifests.
A batch that is beyond those limits is refused, and nothing is paid.

**Tests.** `returned_row_is_paid_after_its_file_was_reordered_and_extended`, `returned_row_is_paid_after_a_machine_without_the_manifest_reordered_its_file`,
`returned_row_is_paid_after_two_machines_without_the_manifests_reordered_its_file`, `returned_rows_of_two_manifests_are_paid_after_their_file_was_reordered_twice`, `any_returns_are_paid_after_up_to_forty_runs_have_shuffled_the_paid_rows`
and `any_returns_are_paid_from_a_sorted_file_after_each_run_has_shuffled_the_paid_rows`
