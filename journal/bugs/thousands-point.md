# A point for thousands was read as a decimal mark

**Found by** the tester of the indexer, payouts and commands.

**Symptom.** With `--decimals 3`, `1.250` beside `12,5` paid 1.25.

**Cause.** From three decimals on, a single point always counted as the decimal mark.

**Fix.** A payout file's `1.250` is refused with any `--decimals`. So is that of `replay` without `--round`, unless the file is comma-separated. `--amount` is not a spreadsheet's output, and keeps its meaning.

**Cost.** Amounts from 1 to 999 with exactly three decimals must be written with four.

**Test.** `point_that_may_mark_thousands_is_refused_with_any_decimals`
