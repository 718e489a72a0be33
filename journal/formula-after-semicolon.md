# A name in the balances of `replay` could start a formula after a semicolon

**Found** by the fixer of the indexer, in a review of the CSV output. Statements have no text of users.

**Cause.** `a;=1+1;` was written without quotes, so a spreadsheet whose delimiter is `;` would read `=1+1` as a cell.

**Fix.** If any name has a semicolon, all text cells are quoted.

**Cost.** None.

**Test.** `formula_after_a_semicolon_stays_in_its_cell`.
