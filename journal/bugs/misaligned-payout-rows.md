# Rows that were misaligned with the header paid another cell

**Found by** the tester of the gateways and SDKs. When we reproduced it, `a;2;500` under `to;amount;` was read as 2, `a,$1,250.00,$900.00` under `to,gross,amount,note`
as 250, and `a,900,1001` under `to,gross,amount,invoice` as 1,001.

**Cause.** Only unquoted commas were examined, but a spreadsheet that saves such a file again pads the header and may change the delimiter. A shifted amount with a sign
or a currency counted as no second reading. Short rows were not examined.

**Fix.** A row that ends before or after the last named column is refused if the cell that such a shift would make its amount is a number. Text that a delimiter has
split is detected with every delimiter. `replay` uses the same reader.

A model's review found two more cases. A short row is now also refused if no row has the column into which its number would shift, unless that has a name such as `note`.
And `a,2,500` under `to,note,amount` paid 500. The tester of that fix found that `a,1 250,50` still paid 50, while `a,3 @ 25,75` was refused.
Such a row is now refused if the whole cell before the amount joins it, and an earlier text column has a number or the amount has a leading zero. A column is text by its name or by half of its values,
not counting the numbers of rows that join. Four or more digits are expected in a column of identifiers.

The tester of payouts found two regressions of that rule. One `n/a` among 200 hours made the column text, because every row joined. Now a column without a word such as `note` in its name is numeric
if such numbers outnumber its text and empty cells by more than four to one. Against cells such as `3B`, a majority suffices.
And `SALARY JAN 2027` counted as an identifier, so `b,1250,50` paid 50. An identifier is now ASCII, with a digit in each word.

The tester of clients found that `a,2,500` paid 500 under `to,reason,amount` if every other reason was empty. The first fix made one empty cell enough to mark a column as text,
and the tester of the finance fixes found that it refused sparse invoices and hours. Now only the column just before the amount is text by its empty cells:
if all its numbers join their amounts, and at least two and over 80% of its other cells are empty.

**Open.** `a,2,500` under `to,quantity,amount` pays 500, although its author may have omitted the quantity. A spreadsheet saves the same bytes for 2 and 500, so no reader can refuse
one and read the other. The same holds for `b,4711,50` beside `a,INV-7,20` or `a,JAN-2027,20`, for five split amounts beside one `rent` under `to,purpose,amount`, for `b,2,500` beside fewer empty cells than that, and for a short row whose last column is empty or text in the other rows, because Excel omits empty cells at the end.

**Cost.** Valid files of those shapes need a column name, quotes or their last delimiters.
Four hours beside one `n/a` have the same shape as four split amounts beside one `rent`. That file is ambiguous, and is refused with both readings.

**Tests.** `misaligned_row_is_refused_if_another_cell_may_be_its_amount` and `row_that_may_omit_an_inner_cell_is_refused_without_a_numeric_row_to_compare`.
`split_amount_after_an_omitted_text_cell_is_refused` and `identifiers_and_text_with_digits_before_the_amount_are_read` cover the joined amount.
`column_with_few_text_cells_is_numeric` and `text_without_lowercase_letters_is_not_an_identifier` cover the regressions, and `split_amount_under_an_otherwise_empty_column_is_refused` and `numeric_column_with_empty_cells_is_read` the empty cells.
`row_that_omits_a_numeric_cell_and_splits_its_amount_is_refused` is expected to fail.

**Further cost.** `4713,50` beside references such as `PO 4711` needs quotes. So does a numeric column that is that sparse and whose numbers all join their amounts:
18 of 1,000 generated files with optional columns that are 10 to 80% empty, against 197 after the first fix.

[One rule and a total](../decisions/payout-second-reading.md) have replaced these statistics.
