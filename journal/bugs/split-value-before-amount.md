# A comma in an earlier column shifted the amount

**Found by** the tester of the indexer, payouts and commands.

**Symptom.** `a,1,250.00,900.00` under `to,gross,amount,note` paid 250.00, with exit code 0.

**Cause.** Only the comma after the amount was examined.

**Fix.** Every unquoted comma up to the last requested column is. The row is refused if the comma may be part of a number or of a text, and the shifted columns still give an account and an amount.

**Cost.** Some valid rows with small numbers before and after the amount need quotes or semicolons.

**Test.** `row_with_two_readings_is_refused_whatever_the_other_rows_are`
