# The statement check of an unmarked import paid rows twice

**Found by** the tester of the payout and refund fixes.

**Symptom.** A batch with an [unmarked import](unmarked-journal-import.md) ran with an index and without its journal, and exited with 0. It paid 1,024 of 12,000 rows
again that a new batch had paid, as the release with protocol 3 advised. It also paid 550 for a row that was paid as 500 and then edited.

**Cause.** The check paid a row unless the payer's statement had a `Transfer` with exactly its recipient and amount.

**Fix.** A row is paid only if the statement has no `Transfer` to its recipient, and no `Payout` of another batch, of any amount above 0. The other unpaid rows are recorded
as unresolved and reported. Without the journal, a row whose recipient was edited is a new row.

**Cost.** In such a batch, each unpaid row of a recipient that the payer has paid before must be checked and paid in a new batch. A run with the journal avoids that.

**Tests.** `row_of_an_unmarked_import_that_a_new_batch_has_paid_is_not_paid_again` and `edited_row_of_an_unmarked_import_is_not_paid_again`.
