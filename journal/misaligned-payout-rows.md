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

**Open.** `a,2,500` under `to,quantity,amount` pays 500, although its author may have omitted the quantity. A spreadsheet saves the same bytes for 2 and 500, so no reader can refuse
one and read the other. The same holds for `b,4711,50` beside `a,INV-7,20`, and for a short row whose last column is empty or text in the other rows, because Excel omits empty cells at the end.

**Cost.** Valid files of those shapes need a column name, quotes or their last delimiters.

**Tests.** `misaligned_row_is_refused_if_another_cell_may_be_its_amount` and `row_that_may_omit_an_inner_cell_is_refused_without_a_numeric_row_to_compare`.
`split_amount_after_an_omitted_text_cell_is_refused` and `identifiers_and_text_with_digits_before_the_amount_are_read` cover the joined amount.
`row_that_omits_a_numeric_cell_and_splits_its_amount_is_refused` is expected to fail.
