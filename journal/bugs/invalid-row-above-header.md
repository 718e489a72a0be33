# An invalid row above the header was left out

**Found by** the tester of the indexer, payouts and commands.

**Symptom.** A first line such as `a,$25.00` was not paid or reported, and the command exited with 0.

**Cause.** A record above the header counted as a row only if it was entirely valid.

**Fix.** It counts as one if it has an account in an account column, a number in the amount's column, or both anywhere. It is reported with the other invalid rows.

**Cost.** A title with a number in the amount's column must be deleted.

**Test.** `row_above_the_header_is_refused_whatever_its_defect`
