# Rows of a journal that the release with protocol 3 had imported were paid twice

**Found** by the tester of the ledger fixes. That release imported a journal and reported its rows without an outcome. After the upgrade, a machine without the journal
paid 4,096 of 10,000 rows again, with exit code 0.

**Cause.** That release wrote no markers, and left those rows unpaid. The batch's rows in the ledger equal those of a batch whose rows were rejected. The old request ids
derive from a random id in the journal, and their records have expired. So no other machine can tell the two apart from the state.

**Fix.** On a network that began before protocol 3, the command records in an auxiliary batch that it has begun a batch. A batch without that record or the markers of an
import needs its journal, or the payer's statement from an index without gaps. An older release paid a row by a `Transfer`, so a row is paid if its recipient has had [no other payment](unmarked-import-paid-rows-twice.md).
The others are recorded as [unresolved](unresolved-journal-rows-paid-twice.md). Without an index, the unpaid rows are reported and not sent.

A first fix had two faults:

- It believed a machine that had the batch's manifest and no journal. But a journal of 0.1.0 is beside its payout file, so a copy of that file was paid again.
- It advised paying a reported row in a new batch, and recorded nothing. The machine with the journal then paid the row too. Only a row that is recorded as unresolved now gets that advice.

**Cost.** On such a network, one payout of 0 per batch. Each run that continues a batch of the release with protocol 3 reads the payer's whole statement. An unpaid row whose
recipient has had an unrelated payment, such as last month's salary, must be paid in a new batch.

**Open.** If the journal has no paid row, that release's import sent no payout, and the ledger has nothing under the batch's name, as for a journal that was never imported.
No fix is possible on a machine without the journal. An old request has no trace of `--batch`, so the ledger and its history are the same whether the journal's name was `march`
or `april`. A run of equal rows as `april` must pay all in the first case, and none in the second. `--amend` refuses such a name.

**Tests.** `batch_that_protocol_3_may_have_imported_is_not_continued_by_another_machine` and `row_that_is_to_be_paid_in_a_new_batch_is_not_paid_by_the_machine_with_the_journal`.
`batch_that_only_a_journal_knows_is_not_paid_again_by_another_machine` is expected to fail.

**Closed.** Only the user knows whether a name is new, so on such a network a name that the ledger and the local journals lack needs `--new-batch`. The run records that
in the batch's checks before it pays, so later runs need no option. That test now passes.
