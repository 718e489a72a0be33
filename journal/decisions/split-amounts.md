# Amounts that a comma has split

## Problem

Under `to,amount,invoice`, the row `a,2,500` is valid CSV for 2 with invoice 500, and also what someone types for 2,500 without an invoice. It was refused only if the
column held text, or longer numbers of one length. So it paid 2 among three-digit invoices, among invoices of mixed lengths, and before a column of fees
(`a,2,500.00`). The rule on lengths also refused a valid file whose invoices ran from 480 past 1000.

## Options

| Option | Verdict |
|---|---|
| Refuse every row that could be split | It refuses `a,100,101`, and so most files with short references |
| Refuse a reference far from the others | It refuses invoices 101, 250 and 999 |
| A likelihood ratio from the other rows | On paper, a bad and a valid file of three rows got the same ratio, and no user could predict it |
| Refuse a row that no other supports, and that has one strong or two weak signs | Built, measured below, and replaced by the first option |

Another row supports a reference if its own is within 2, or if four rows share it and no row is shorter. So sequences and cost centers pass, whatever their amounts.

| Sign | Weight |
|---|---|
| Another row has fewer cells; in a column that counts up or down, the rows before and after have consecutive references | 2 each |
| Another row has no reference; the reference is an outlier; it is round or padded, unlike most | 1 each |
| The amount is far below the lower quartile; joined, it would be near the larger ones | 1 each |
| All other amounts have a fraction; only this row has a number in the column after the reference | 1 each |

## Measured

We generated 100 files per case, with log-normal whole amounts around 300 and three-digit invoices, and previewed each. Then we replaced one row by an unquoted amount from 1,000 to 9,999,
half of them multiples of 50, and previewed it again.

| Invoices | Rows | Valid files refused | Split amounts accepted |
|---|---|---|---|
| Consecutive | 3 / 10 / 50 | 0 / 0 / 0 | 9 / 8 / 6 |
| Random | 3 / 10 / 50 | 3 / 1 / 1 | 33 / 27 / 22 |

Our first weights accepted fewer split amounts (25 / 18 / 11 with random invoices), but refused 20 of the valid files of 50 rows. Two random neighbors were often consecutive by chance, and
"below the median" held for the ordinary tail of the amounts.

## The bug

**Found by** the measurement above, and by the tester of admitted bugs, whose one row `a,2,500` paid 2 with exit code 0.

**Cause.** Other rows cannot prove what a row means, so every weighting pays some split amount.

**Fix.** The weights are deleted. A row is refused if joining unquoted cells gives another plausible payment, and the error names the remedy for each reading. The tester of this fix found rows that a list of currencies and of lengths still missed, such as `2,500 pesos` and `1041,1042` before the amount, so the list is gone too.

**Cost.** A valid comma-separated row such as `a,100,101` needs quotes or semicolons. The tests that expected such rows to be read now expect the refusal.

**Test.** `row_with_two_readings_is_refused_whatever_the_other_rows_are`

Such a row is now [read with `--total`](payout-second-reading.md).
