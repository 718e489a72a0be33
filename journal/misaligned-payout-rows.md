# Rows that were misaligned with the header paid another cell

**Found by** the tester of the gateways and SDKs. When we reproduced it, `a;2;500` under `to;amount;` was read as 2, `a,$1,250.00,$900.00` under `to,gross,amount,note`
as 250, and `a,900,1001` under `to,gross,amount,invoice` as 1,001.

**Cause.** Only unquoted commas were examined, but a spreadsheet that saves such a file again pads the header and may change the delimiter. A shifted amount with a sign
or a currency counted as no second reading. Short rows were not examined.

**Fix.** A row that ends before or after the last named column is refused if the cell that such a shift would make its amount is a number. Text that a delimiter has
split is detected with every delimiter. `replay` uses the same reader.

**Limit.** A short row is refused only if its numbers would shift into columns that have numbers in other rows, because some programs omit empty cells at the end.
A row that both splits a value and omits an inner cell, such as `a,2,500` under `to,note,amount`, equals a valid one.

**Cost.** Valid files of those shapes need a column name, quotes or their last delimiters.

**Test.** `misaligned_row_is_refused_if_another_cell_may_be_its_amount`
