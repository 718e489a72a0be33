# A name in the balances of `replay` could start a formula after a semicolon

**Found** by the fixer of the indexer, in a review of the CSV output. Statements have no text of users.

**Cause.** A spreadsheet whose delimiter is `;` reads `=1+1` in the name `a;=1+1;` as a cell.
The last tester of the finance fixes showed that LibreOffice Calc does so within quotes too, since a comma follows the closing quote.

**Fix.** A formula after a semicolon or a newline gets an apostrophe, like one at the start of a name.

**Cost.** Such a name differs from the input by its apostrophes.

**Test.** `formulas_and_control_sequences_become_text`.
