# One rule for ambiguous payout rows

## Problem

`a,2,500` under `to,quantity,amount` paid 500 with exit code 0, although its author may have meant 2,500. [Six rounds of fixes](../bugs/misaligned-payout-rows.md) had built statistics that
classified each column from the other rows. They also refused valid rows such as `70000001_100,5`, and no user could predict either result.

## Options

| Option | Verdict |
|---|---|
| Better statistics | A spreadsheet saves the same bytes for both meanings, so some file is always misread |
| Always require a total | Safe, but it breaks every script that pays `to,amount` |
| Refuse every row with a second reading | A valid export cannot be paid without editing it |
| Require a total if any row has a second reading | Chosen |

A second reading is another number, in one cell or several, such that the cells on each side of it fit the columns on that side of the amount. Cells that may be one value
count as one, and any column may be omitted. The nearest account columns bound the search. That covers split amounts, split values, short rows and unnamed columns, which had a rule each.

## Measured

Each case has 500 generated files of 20 rows, with one to three of six further columns in random order. In a defective file, one row omits a cell and has an unquoted thousands separator.

| Amounts | Reader | Defective files with a wrong payment | Valid files refused without `--total` |
|---|---|---|---|
| Whole | Statistics | 90 | 134 |
| Whole | One rule | 0 | 213 |
| Two decimals | Statistics | 94 | 17 |
| Two decimals | One rule | 0 | 89 |

More valid files stop, but an option now pays them, where they needed an edit before.

Previewing a million rows took 1.3 to 1.8 s instead of 1.9 to 2.3 s with two columns, because the file is parsed once. With six columns it took 4.8 to 5.8 s instead of 4.1 to 4.2 s.
Those are three alternating runs each on a shared machine, and only the old build had link-time optimization.

## Choices

- A payout's refusal does not show the file's sum, since a copied total checks nothing. That of `replay` does: a trace has no other source, and moves no money.
- A comma or semicolon between two texts, as in `Smith,John`, may be inside a value. At first it counted only in a row that was too long, so that a file with two text columns before its amount and a number after it
  needed no total. That paid 40.00 for `a,Smith,John,40.00,30.00` under `to,name,gross,amount,note`, and a wrong payment costs more than an option. The figures above are from before that change.
- A currency sign is a Unicode currency symbol, an ISO 4217 code or a listed abbreviation. Accepting any shared affix would read `5k`, `5 M€` and `50p` as 5, 5 and 50.
- A payout with a sign needs `--decimals`. The default of 0 would pay `$25.00` as 25 minor units.

## Three more forms

A tester's 57 rows found three forms that were paid without a total: a header and rows that all end with a delimiter (`a,300,1001,` under `to,name,amount,invoice,`), a decimal comma before an exponent (`a,1,5e6`),
and a space after a thousands separator (`a,1, 250`). Delimiters that also end the header are now dropped before the row is examined, which also removed a special case from the count of excess cells.
The generated rows now have such endings too. `a;Main St;12;300` under `to;address;amount;note` still pays 12: it has the shape of every correct row with a name and an invoice number, so only a total can tell.

## No guess about the other cells

That remainder was a wrong payment: `a,Gift card,2,45.00` under `to,item,amount,note` [paid 2](../bugs/payout-paid-a-quantity.md). Each earlier patch had added to a list of the delimiters that may be inside a value, and
each list had a gap. The list is gone: any delimiter between two unquoted cells may be inside a value, so the amount must be the only number that can reach its column.

| Option | Verdict |
|---|---|
| Add "a text before a number" to the list | A fourth patch. Tabs, `2,red,45.00` and a quoted `"1 045.00"` would remain. |
| Require a total whenever the header has a third column | It stops `to,amount,note`, whose rows with a text cannot be misread |
| Count only the numbers that can shift into the amount's column | It accepts `a,2,10001` under `to,amount,invoice`, but a user cannot tell why `a,2,101` is refused, and a row with one surplus cell is paid |
| Count those, and any unquoted number beside the amount | Chosen |

`mojave replay` keeps the third option. A trace moves no money, and `value,gas` is its usual shape.
Fifteen valid files of the tests now need their total or quotes. The generated rows now have all four delimiters, and values that end with a number.
