# A payout paid a quantity or a house number

**Found by** a tester of the journal's open leads, a model.

**Symptom.** `a,Gift card,2,45.00` under `to,item,amount,note` paid 2, with exit code 0 and without `--total`.

**Cause.** The search for a second reading had a list of the delimiters that may be inside a value. It lacked one between a text and a number, and every tab.

**Fix.** The list is deleted. Unless quotes fix a row's columns, any other number that can reach the amount's column, or is beside it, is a second reading. [The decision](../decisions/payout-second-reading.md#no-guess-about-the-other-cells) has the options.
A reference that is a rounded number is now also refused with a lowercase `e`. A second tester found that `S/.500` paid 0.50: a point after a sign is now a decimal mark only after `$`, `£`, `€` and a sign's own point; the first version lacked the last, and paid 50.00 for `Rs..50`.

**Cost.** Valid files with an unquoted number beside the amount, such as an invoice number, need `--total`.

**Tests.** `number_beside_the_amount_needs_the_total_with_any_delimiter`, `generated_row_is_refused_or_has_the_intended_amount`
