# Unresolved rows of an old journal were paid twice

**Found** by the tester of the indexer, payouts and commands. A run reported the rows without an outcome and did not pay them. A repeat on a machine
without the journal paid them, with exit code 0.

**Cause.** The run recorded nothing for those rows, so the ledger had them as unpaid.

**Fix.** An import marks their indexes in an auxiliary batch, and then as paid in the batch itself. No run can pay them, and every run reports them. Marking
them only as paid would have told other machines that the recipients have the money. A finished import is not repeated, because the records that proved
a row unpaid expire.

**Cost.** Two payouts of 0 per unresolved row, and two more reads per run. A reordered file of such a batch needs its manifest.

**Test.** `row_without_an_outcome_is_not_paid_by_a_machine_without_the_journal` and `row_that_an_import_found_unpaid_is_paid_after_the_record_retention`.
