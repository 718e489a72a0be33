# Rows of a journal that the release with protocol 3 had imported were paid twice

**Found** by the tester of the ledger fixes. That release imported a journal and reported its rows without an outcome. After the upgrade, a machine without the journal
paid 4,096 of 10,000 rows again, with exit code 0.

**Cause.** That release wrote no markers, and left those rows unpaid. The batch's rows in the ledger equal those of a batch whose rows were rejected. The old request ids
derive from a random id in the journal, and their records have expired. So no other machine can tell the two apart from the state.

**Fix.** The command marks the batches that are safe instead. On a network that began before protocol 3, it records in an auxiliary batch that it has begun a batch, or
has continued it on a machine that has its manifest and no journal. Without that record or the markers of an import, it reports the unpaid rows and sends none. A batch
that is named by a request id always had a journal, so its manifest does not count.

**Limits.** Two cases look exactly like a batch without a journal, and still need the upgrade step. One is a machine that has the manifest but not the journal. The other is
an import that left no payment at all, which `--amend` refuses.

**Cost.** On such a network, one payout of 0 per batch. A batch that the release with protocol 3 left unfinished continues first on the machine of its last run.

**Test.** `batch_that_protocol_3_may_have_imported_is_not_continued_by_another_machine`.
