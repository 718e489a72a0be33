# The rest of an unfinished journal import was paid twice

**Found** by the tester of the indexer, payouts and commands. The import of 12,000 rows for an empty payer stopped at the daily quota of 10,000 units, and
another machine paid the remaining rows again.

**Cause.** In the ledger, an import that has stopped looked like a batch that is partly paid. A crash or a timeout had the same effect as the quota.

**Fix.** An import runs between two markers, which are payouts of 0 in an auxiliary batch, so they work under protocol 3. After the first and before the second,
a machine without the journal refuses the batch. Protocol 4 also charges payouts of 0 per page of 512 indexes, which is the state that they create.

**Cost.** Two more requests per import. A batch whose journal is lost during its import cannot be continued.

**Test.** `batch_whose_import_has_stopped_is_refused_by_a_machine_without_the_journal` and `payouts_of_0_use_one_state_unit_per_page_from_protocol_4_on`.
