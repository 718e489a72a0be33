# A restored index served missing rows as an answer

**Found by** a tester of the connectors, a model.

**Symptom.** After `indexer restore`, a gateway listed 43 of 301 balances, whose sum exceeded the supply. During `pg_restore --jobs`, it served empty statements with `is_final`.

**Cause.** A list of balances is read in many transactions from a snapshot, and a missing snapshot read as an empty one. `pg_restore` commits each table alone, and nothing told a reader that some were still empty.

**Fix.** A list keeps the feed's cursor from its start. Each of its transactions requires that cursor and its snapshot, and the gateway computes the list again if either is gone.
On PostgreSQL, the statement that loads the progress also requires a primary key on every table and partition. `pg_restore` creates a table's key after its rows.
The key of `progress` alone would not do, since a parallel restore may create it while other tables load.

**Cost.** Two more statements per page of balances, and a look-up in PostgreSQL's catalog per query, without a further round trip. A restore with `--data-only` into existing tables is not detected.

**Tests.** `sheet_is_refused_after_a_restore_of_the_database`; `balance_list_wrong_after_index_restore` and `final_statement_empty_during_pg_restore` in `tests/bugs`
